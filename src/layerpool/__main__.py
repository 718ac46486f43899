"""Entry point of `python -m layerpool`."""

from layerpool.cli.main import main

main()
