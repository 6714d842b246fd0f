"""`python -m protoblend.cli`."""

from protoblend.cli.main import main

main()
