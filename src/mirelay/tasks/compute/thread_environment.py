"""The variables that limit the threads of NumPy and torch. This module imports neither."""

# On shared cores, an OpenMP thread that spins delays the one for which it waits. A short
# spin keeps the speed on idle ones (journal/bugs/F1788-stalls-and-slow-auditors.md).
PASSIVE_WAIT = {"OMP_WAIT_POLICY": "PASSIVE", "GOMP_SPINCOUNT": "3000"}

# NumPy's OpenBLAS ignores that policy. On busy cores, its spinning threads made a product of 2 ms
# take 2 CPU s (journal/validator-pace.md). Torch computes all large products.
SERIAL_BLAS = {"OPENBLAS_NUM_THREADS": "1"}


def create_thread_environment(thread_count: int) -> dict[str, str]:
    """The variables take effect only if they are set before NumPy and torch load."""
    return dict.fromkeys(("OMP_NUM_THREADS", "MKL_NUM_THREADS"), str(thread_count)) | SERIAL_BLAS
