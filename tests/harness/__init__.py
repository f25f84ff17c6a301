"""What the system tests share. It needs only Python's standard library; conftest.py offers it as fixtures."""
