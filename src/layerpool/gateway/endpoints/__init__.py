"""The routes of the completions, chat, Responses and tokenization APIs."""
