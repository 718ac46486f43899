"""Records clients while nodes fail, and checks the record against docs/guarantees.md."""
