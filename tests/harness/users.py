"""The users of a cluster on this host."""

import contextlib
import http.client
import ssl
from typing import Any

from harness.cluster import ClusterClient


def add_user(cluster: Any, name: str, *groups: str) -> Any:
    """Returns a Tine with that user's credential. Its commands end with the cluster."""
    cluster.check("cluster", "add-user", "--user", name, *(["--group", ",".join(groups)] if groups else []))
    user = ClusterClient(cluster.new_folder(), cluster.dir / "users" / name)
    user._started, user._executable = cluster._started, cluster._executable
    return user


def get_page(user: Any, address: str, path: str) -> tuple[int, str]:
    context = ssl.create_default_context(cafile=user.dir / "credentials/node-authority.pem")
    context.load_cert_chain(user.dir / "credentials/identity.pem")
    with contextlib.closing(http.client.HTTPSConnection(address, context=context)) as connection:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()
