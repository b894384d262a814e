"""Which roles may call each route of the internal port."""

from collections.abc import Collection, Mapping

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from mirelay.consensus.transport import CONSENSUS_PATH
from mirelay.protocol.api import JOBS_PATH, PROBLEMS_PATH, SIGNATURES_PATH, UPLOADS_PATH
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import Role
from mirelay.replica.routes.batches import POLL_BATCH_PATH, REQUEST_BATCH_PATH
from mirelay.replica.routes.internal import get_caller_identity
from mirelay.replica.transfer.messages import TRANSFER_PATH

_ROLES_BY_PATH: Mapping[str, Collection[Role]] = {
    CONSENSUS_PATH: {Role.REPLICA},
    POLL_BATCH_PATH: {Role.REPLICA},
    REQUEST_BATCH_PATH: {Role.REPLICA},
    TRANSFER_PATH: {Role.REPLICA},
    UPLOADS_PATH: {Role.REPLICA, Role.VALIDATOR},
    JOBS_PATH: {Role.VALIDATOR},
    PROBLEMS_PATH: {Role.VALIDATOR},
    SIGNATURES_PATH: {Role.VALIDATOR},
}


def create_role_middleware(public_app: web.Application) -> Middleware:
    """Every role may call the paths of `public_app`, and none may call an undeclared path."""
    public_paths = {resource.canonical for resource in public_app.router.resources()}
    roles_by_path = {**dict.fromkeys(public_paths, frozenset(Role)), **_ROLES_BY_PATH}

    @web.middleware
    async def require_role(request: web.Request, handler: Handler) -> web.StreamResponse:
        role = Role(get_caller_identity(request).role)
        resource = request.match_info.route.resource  # None if `handler` raises 404 or 405.
        if resource is not None and role not in roles_by_path.get(resource.canonical, ()):
            raise RequestError(
                ErrorCode.UNAUTHORIZED, f"A {role} may not call {resource.canonical}."
            )
        return await handler(request)

    return require_role
