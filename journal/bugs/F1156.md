# F1156: the dashboard printed chat's separators

The home page listed every task option, and so also `separators`, which the import derives from the chat template. It now omits them. No test covers it.
