"""Random fork/join programs, and a plain model of what the contract says they do. See tests/test_model.py."""
