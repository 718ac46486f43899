"""The leader of one pipeline: epochs, commit and failure detection. No I/O."""
