"""The formats of the completions, chat and Responses APIs: parameters, messages and answers."""
