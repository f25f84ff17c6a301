# An independent check of the new rules
