"""Checks a cluster's promises from the outside. It shares no code with the product."""
