"""The check of every command that can lose the entries which revoked keys."""

import time

import click

from mirelay.protocol.node_config import ReplicaConfig

_MAX_KEY_AGE_S = 24 * 3600

keep_keys_option = click.option(
    "--keep-keys",
    "should_keep_keys",
    is_flag=True,
    help="Do not require `mirelay network reissue-keys`. Every key that a lost entry revoked "
    "becomes valid again.",
)


def require_reissued_keys(config: ReplicaConfig) -> None:
    if time.time() - (config.key_epoch or 0) > _MAX_KEY_AGE_S:
        raise click.ClickException(
            f"Lost entries may have revoked keys, and those of replica {config.index} were not "
            "reissued in the last 24 hours. Stop all replicas and validators, and run `mirelay "
            "network reissue-keys` first. If other replicas still have the ledger, add --keep-keys."
        )
