"""Breaks a real cluster while clients use it, and checks what they saw. See docs/testing.md."""
