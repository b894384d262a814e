"""Submits FLARE's fastest relay, the client-controlled cyclic workflow, with short polls."""

import sys
import time
from contextlib import closing
from pathlib import Path

from flare_executor import InitialModelPersistor, TurnExecutor
from nvflare.app_common import ccwf
from nvflare.app_common.shareablegenerators import FullModelShareableGenerator
from nvflare.fuel.flare_api.flare_api import new_secure_session
from nvflare.job_config.api import FedJob
from turn import SITE_COUNT

job = FedJob(name="relay", min_clients=SITE_COUNT)
job.to_server(ccwf.CyclicServerController(num_rounds=10_000, start_task_timeout=300))
job.to_clients(
    ccwf.CyclicClientController(learn_task_check_interval=0.05, learn_task_ack_timeout=300),
    tasks=["cyclic_*"],
)
job.to_clients(TurnExecutor(), tasks=["train"])
job.to_clients(InitialModelPersistor(), id="persistor")
job.to_clients(FullModelShareableGenerator(), id="shareable_generator")
job.export_job("jobs")

kit_directory = Path(sys.argv[1])
with closing(new_secure_session(kit_directory.name, str(kit_directory), timeout=60)) as session:
    while len(session.get_system_info().client_info) < SITE_COUNT:
        time.sleep(0.5)
    session.submit_job(str(Path("jobs/relay").resolve()))
