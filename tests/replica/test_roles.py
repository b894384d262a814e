"""Which role may call each route of the internal port."""

import re
from unittest.mock import MagicMock

import pytest
from aiohttp import web

from mirelay.protocol.config_files import load_config
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.tls import NodeIdentity
from mirelay.protocol.tls_contexts import create_client_context
from mirelay.replica.routes.applications import create_applications
from mirelay.replica.routes.roles import create_role_middleware

EXPECTED_INTERNAL_ROLES = {
    "/internal/v1/consensus": {Role.REPLICA},
    "/internal/v1/poll-batches": {Role.REPLICA},
    "/internal/v1/request-batches": {Role.REPLICA},
    "/internal/v1/transfer": {Role.REPLICA},
    "/internal/v1/uploads": {Role.REPLICA, Role.VALIDATOR},
    "/internal/v1/jobs": {Role.VALIDATOR},
    "/internal/v1/problems": {Role.VALIDATOR},
    "/internal/v1/signatures": {Role.VALIDATOR},
}


def list_routes(app):
    return {(route.method, route.resource.canonical) for route in app.router.routes()}


async def test_every_route_admits_exactly_its_roles(start_network):
    network = await start_network(1)
    await network.validator.stop_polling()
    config = load_config(network.cluster.layout.get_config_path(Role.REPLICA, 0), ReplicaConfig)
    public_app, internal_app = create_applications(config, *(MagicMock() for _ in range(9)))
    internal_routes = list_routes(internal_app) - list_routes(public_app)
    assert {path for _, path in internal_routes} == set(EXPECTED_INTERNAL_ROLES)
    contexts = {
        Role.VALIDATOR: network.validator.ssl_context,
        Role.REPLICA: create_client_context(
            network.invite.ca_pem, config.certificate_file, config.tls_key_file
        ),
    }
    for method, path in list_routes(internal_app):
        if method == "HEAD":
            continue  # It has the resource of GET, and no body.
        url = network.validator.urls[0] + re.sub(r"{\w+}", "0" * 64, path)
        admitted_roles = set()
        for role, context in contexts.items():
            async with network.http.request(method, url, ssl=context) as response:
                if response.status != 403 or b"may not call" not in await response.read():
                    admitted_roles.add(role)
        assert admitted_roles == EXPECTED_INTERNAL_ROLES.get(path, set(Role)), path


@pytest.mark.parametrize("role", Role)
async def test_route_without_a_declaration_admits_no_role(role):
    request = MagicMock()
    request.match_info.route.resource.canonical = "/internal/v1/undeclared"
    uri = NodeIdentity(role.value, 0, 0).format_uri()
    request.get_extra_info.return_value = {"subjectAltName": (("URI", uri),)}
    with pytest.raises(RequestError, match=rf"A {role} may not call .* \[unauthorized\]"):
        await create_role_middleware(web.Application())(request, None)
