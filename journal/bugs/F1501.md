# F1501: the split of a directory of classes could leave a class out of the network

**Found by** the first run of `scenarios/real/target.toml` on Tiny ImageNet, which has 200 classes.

**How it showed.** "secret_data has 1002 examples, expected at least 1024".

**Cause.** The subdirectories of the training set define the network's classes. Its 1,024 random photos lacked four, so every other set lost their photos.

**Fix.** The training set takes one photo of each missing class from the collections.

**Test.** `tests/simulation/test_class_directories.py`.
