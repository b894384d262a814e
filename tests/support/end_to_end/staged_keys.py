_PREFIX = """
import asyncio, os, sys
from pathlib import Path
from mirelay.client.network_client import NetworkClient
from mirelay.operator import administration
from mirelay.operator.recovery import replacement
from mirelay.operator.genesis.directories import stage_network
from mirelay.storage import directories
operator, output = administration.Operator.load(Path(sys.argv[1])), Path(sys.argv[2])
def kill_process(*arguments): os.kill(os.getpid(), 9)
def write_and_kill(context):
    with context as directory:
        (directory / "signing-key.json").touch()
        kill_process()
NetworkClient.submit_request = kill_process
"""
