"""The systemd unit in each process's directory. docs/deployment.md installs them."""

from mirelay.operator.configuration.layout import CONFIG_FILE, DATA_DIRECTORY
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import MEMBERS_DIRECTORY

_TEMPLATE = """\
[Unit]
Description=Mirelay {role} {index}
Wants=network-online.target
After=network-online.target
# A process that fails at start, for example on a full disk, is retried without a limit.
StartLimitIntervalSec=0

[Service]
Type=exec
User=mirelay
Group=mirelay
ExecStart=/opt/mirelay/bin/mirelay {role} --log-format json {directory}/{config_file}
Restart=always
RestartSec=5
# The exit code after a clean stop by SIGTERM.
SuccessExitStatus=143
UMask=0077
{role_settings}
NoNewPrivileges=yes
CapabilityBoundingSet=
ProtectSystem=strict
StateDirectory={state_directories}
StateDirectoryMode=0700
ProtectHome=yes
PrivateTmp=yes
ProtectKernelTunables=yes
ProtectKernelModules=yes
ProtectControlGroups=yes
RestrictAddressFamilies=AF_INET AF_INET6 AF_UNIX AF_NETLINK
RestrictNamespaces=yes
RestrictSUIDSGID=yes

[Install]
WantedBy=multi-user.target
"""
_ROLE_SETTINGS = {
    Role.REPLICA: (
        "LimitNOFILE=65536\n"
        "# Its workers must keep serving during a handover, so only it receives SIGTERM.\n"
        "KillMode=mixed\n"
        "# Its write counter in /dev/shm must survive a restart, so do not set RemoveIPC."
    ),
    Role.VALIDATOR: (
        "# Evaluation must not delay the heartbeats of a replica on the same machine.\n"
        "Nice=10\n"
        "OOMScoreAdjust=500\n"
        "CacheDirectory=mirelay\n"
        "Environment=XDG_CACHE_HOME=/var/cache/mirelay"
    ),
}


def get_unit_name(role: Role, index: int) -> str:
    return f"mirelay-{role}-{index}.service"


def format_unit(role: Role, index: int) -> str:
    names = [DATA_DIRECTORY, *[MEMBERS_DIRECTORY] * (role is Role.REPLICA)]
    return _TEMPLATE.format(
        role=role,
        index=index,
        directory=f"/var/lib/mirelay/{role}-{index}",
        config_file=CONFIG_FILE,
        state_directories=" ".join(f"mirelay/{role}-{index}/{name}" for name in names),
        role_settings=_ROLE_SETTINGS[role],
    )
