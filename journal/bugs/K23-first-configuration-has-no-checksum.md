# K23: a cluster.toml that no command has changed has no checksum

**Status:** fixed

**Showed:** As H20.

**Cause:** The file may be edited until the first change, so it cannot have one.

**Fix:** A wrong byte now stays in the file that has it (H20). The id and the prefix have check digits, the count of nodes is stated twice, and a retention needs three nodes to agree. What is left is a wrong address or lease in one node, which is one faulty node.

**Test:** That of H20, and `tests/durability/test_bin.py::test_a_wrong_digit_in_one_nodes_configuration_expires_and_purges_nothing`, which passed before.

**Cost:** None.
