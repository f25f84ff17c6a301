"""Random fork/join programs, and a plain model of what the contract says they do. See tests/semantics/test_model.py."""
