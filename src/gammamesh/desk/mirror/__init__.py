"""The desk's durable copy of the decision logs, and its readers."""
