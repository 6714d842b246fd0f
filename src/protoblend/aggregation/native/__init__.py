"""JIT settings, vector operations and matrix products: the only users of Numba's internals."""
