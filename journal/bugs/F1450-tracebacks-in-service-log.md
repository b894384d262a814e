# F1450: tracebacks filled the service's log on a machine without a desktop

The notification library logs a failed notification as a warning with a traceback, so `service logs` showed 45 lines of it and none of the service's own.
The service now logs only that library's errors. Test: `tests/end_to_end/test_newcomer.py`.
