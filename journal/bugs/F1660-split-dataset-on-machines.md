# F1660: a dataset that is already split could not run on further machines

With `dataset.is_split` and `machines`, `simulate` failed after its preparation, because each machine's plan expressed the test set's path
relative to the run's directory, and that set lies outside it. The plan now names the copy on the ideal relay's machine.
The rehearsal had used an unsplit dataset, so it missed this.
