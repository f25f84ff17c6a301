"""A release says what it is, and refuses what only another can do, by name."""

import re

from harness import wire
from releases.test_frozen_data import thaw

BAD_INPUT, UNKNOWN_REQUEST = 0, 1  # As in src/base/error.h and error_code.h.


def test_the_version_names_the_rules_the_protocol_and_the_formats(tine):
    said = tine.check("--version")
    assert re.fullmatch(r"tine \d+\.\d+\.\d+, .*\nrules: .*10 to \d+\nprotocol: levels? \d+.*\nformats: vault \d+.*export \d+.*\n", said)
    assert "0.1.0" not in said


def test_an_export_of_a_later_format_is_refused(tine, tmp_path):
    thaw("4659980", "export", tmp_path)
    with open(tmp_path / "export", "r+b") as file:
        file.seek(8)
        file.write(bytes([99]))
    refused = tine("import", tmp_path / "export")
    assert refused.code == 2 and "version 99" in refused.stderr and "use a later release" in refused.stderr, refused


def test_a_node_refuses_a_request_of_a_later_release_with_a_code(start_cluster):
    cluster = start_cluster(1)
    with wire.dial(cluster.node("n0")["address"], wire.identity_in(cluster.dir)) as connection:
        reply = wire.ask(connection, wire.request(120, b"fields"))
    added_fields = bytes([0x80, 0, 5, 0, 3, 0, 1, UNKNOWN_REQUEST])
    assert reply.startswith(b"\x01" + added_fields + bytes([BAD_INPUT])), reply
    cluster.check("ls")
