"""The completions, chat and Responses APIs: their parameters, answers and events."""
