# Testing the lower bounds of dependencies

`safetensors>=0.6` had never been installed at its bound: 0.6.0 is not even available. With 0.7.0,
`import safetensors.torch` fails, because it imports `packaging` without requiring it. pytest installs
`packaging`, so **no test could fail**, at any version. The bound is now 0.8. Declaring `packaging` would
also work, but Mirelay does not use it.

`make test-lower-bounds` therefore has two stages. It installs exactly the lower bounds, imports every
module and runs the demo. Only then does it add the test tools and run the tests; `TESTS=` selects some.
`uv --resolution lowest-direct` was not used, since it is another tool and accepts a bound that does not exist.
Indirect dependencies are at their newest versions.

Every other bound held on Python 3.11: the demo ran, and 560 tests of commit 4cd41ba passed (protocol,
storage, weights, tasks, operator, stored data and commands). `tests/test_dependencies.py` also compares
the source's imports with the declared dependencies in every `make test`.
