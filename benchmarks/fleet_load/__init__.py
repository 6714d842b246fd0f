"""A load test of large fleets: a C++ driver, and the Python that runs and checks it."""
