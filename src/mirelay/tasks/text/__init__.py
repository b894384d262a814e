"""The built-in task `next-byte`, a language model over a directory of text files."""
