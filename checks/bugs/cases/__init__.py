"""The cases, in one file for each kind. Each is named for its symptom."""
