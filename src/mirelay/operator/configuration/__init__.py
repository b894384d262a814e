"""A network's specification, its parameters and the files of its processes."""
