# A package for devices

## Problem

`pip install protoblend` took 359 MB and failed on musl, because Numba, llvmlite and uvloop came
with it. A site imports none of them. The target was under 110 MB, from wheels only, on x86-64 and
aarch64 with glibc and musl, while the plain package still gives everything.

## Options

| Option | Result |
|---|---|
| Move the server's dependencies to an extra | Not built: a plain install would no longer run a node |
| Two packages, the full one depending on the small one | Not built: neither is on an index, so `pip install .` could not resolve the dependency |
| A second `pyproject.toml` over a symbolic link to `src`, with a list of files | Chosen. One source, and it builds from a checkout, an sdist and a git URL |

Sizes are `du -sm` of a virtual environment after `pip install`, with bytecode, less the empty
environment (Python 3.11, x86-64, glibc):

| Dependencies | Size |
|---|---|
| NumPy, aiohttp, msgspec, Typer 0.37 | 113 MB |
| The same with typer-slim 0.21 | 90 MB |

NumPy alone is 73 MB, and 4 MB more on musl. Typer brings Rich, Pygments and Pydantic, which the
agent never uses. Writing the site's commands a second time in `argparse` would save about 2 MB
more, so they stay in Typer, and a test runs the installed wheel against a cluster.

## What went wrong

The link broke the full package: Hatchling visits each directory once, reached `src` through
`packaging/site/src` first, and wrote an sdist without `src`. The sdist now lists what it includes.

The command's error handler imported the admin and configuration packages to name their exceptions.
They now share the base class `ExpectedError`.
