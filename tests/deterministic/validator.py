"""A validator that may be slow or paused, and may report twice. Only its first test errs."""

from msgspec.structs import replace

from mirelay.protocol import commands, events
from mirelay.protocol.api import NO_TURN_ID, Job, JobKind, UploadDeclaration
from mirelay.protocol.network import Role
from mirelay.protocol.records import Evaluation
from mirelay.protocol.steering import Steering
from mirelay.protocol.subjects import compute_subject_hash
from tests.deterministic.client import Client
from tests.deterministic.network_definition import compute_hash, create_blob, create_member
from tests.support.findings import EXCESS_NORM, FULL_SCORE, HARM

POLL_INTERVAL_MS = 700
_JOB_EVENTS = (
    events.TurnSubmitted,
    events.VersionAccepted,
    events.ChallengeOpened,
    events.ChallengeSupported,
    events.UndoRequested,
)


class Validator(Client):
    def __init__(self, world, index):
        super().__init__(world, create_member(Role.VALIDATOR, index).public_key)
        self.is_reliable = True
        self.refuses_every_turn = False
        self.resume_ms = 0
        self._index = index
        self._job_id = None
        world.event_listeners.append(self._observe_event)
        world.moment_listeners.append(self._observe_moment)
        self._run_timer()

    def _run_timer(self):
        self.world.schedule_event(POLL_INTERVAL_MS, self._run_timer)
        self._poll_jobs()

    def _observe_event(self, event):
        """Stand in for the long poll."""
        if isinstance(event, _JOB_EVENTS):
            self.world.schedule_event(self.world.draw_delay(), self._poll_jobs)

    def _observe_moment(self, moment, _machine):
        if moment == "submission_proposed":
            self.world.schedule_event(self.world.draw_delay() // 4, self._poll_jobs)

    def _poll_jobs(self):
        world, job_id = self.world, self._job_id
        if world.now_ms < self.resume_ms:
            return
        job = self.call_leader(lambda process: process.poll_jobs(self._index, job_id))
        if job_id is None and isinstance(job, Job):
            self._job_id = job.job_id
            is_slow = not self.is_reliable and world.random.random() < 0.08
            delay_ms = world.random.randrange(3000) if is_slow else world.draw_delay()
            world.schedule_event(delay_ms, self._send_report, job)

    def _send_report(self, job):
        world = self.world
        if world.now_ms < self.resume_ms:
            world.schedule_event(self.resume_ms - world.now_ms, self._send_report, job)
            return
        self.send_request(self._create_report(job), self._finish_job)
        if not self.is_reliable and job.challenge and _is_harmful(job.turn):
            # The ledger must refuse this one.
            own_confirmation = self._create_report(replace(job, kind=JobKind.CONFIRMATION))
            world.schedule_event(world.draw_delay(), self.send_request, own_confirmation)
        if not self.is_reliable and world.random.random() < 0.1:
            world.record_event("validator", "duplicate_verdict", job.job_id)
            delay_ms = world.random.choice([0, 1000])
            world.schedule_event(delay_ms, self.send_request, self._create_report(job))

    def _finish_job(self, _code):
        self._job_id = None
        self._poll_jobs()

    def _upload_blob(self, job):
        """If the upload fails, the leader refuses the report and offers the job again."""
        name = f"{job.job_id} {self._index} {job.undo and job.undo.head.version}"
        declaration = UploadDeclaration(NO_TURN_ID, 0, create_blob(name))
        self.call_leader(lambda process: process.put_segment(self.key, declaration))
        return declaration.segment

    def _create_report(self, job):
        random, turn = self.world.random, job.turn
        subject_hash = compute_subject_hash(turn, job.challenge or job.undo)
        challenge_id = job.challenge and job.challenge.challenge_id
        if job.kind is JobKind.AUDIT:
            return commands.ReportAudit(turn.turn_id, subject_hash, random.randrange(FULL_SCORE))
        if job.kind is JobKind.EVALUATION:
            evaluation = Evaluation(turn.version, 1, 0)
            return commands.ReportEvaluation(turn.turn_id, subject_hash, evaluation)
        if job.kind is JobKind.STEERING:
            version = turn.version or turn.parent_version  # A failed turn has no version.
            steering = Steering(version=version, metric=self._upload_blob(job))
            revisions = job.steering_revision + 1, job.recipe_revision
            return commands.ReportSteering(turn.turn_id, subject_hash, *revisions, steering)
        if job.kind is JobKind.UNDO:
            return commands.ReportUndo(
                turn.turn_id,
                subject_hash,
                job.undo.head.version,
                job.undo.head.weights_hash,
                finding=HARM if random.random() < 0.2 else None,
                percent=random.randint(job.undo.min_percent, job.undo.max_percent),
                segments=(self._upload_blob(job),),
                weights_hash=compute_hash(self.world.create_name()),
            )
        if job.kind is JobKind.CONFIRMATION:
            finding = HARM if _is_harmful(turn) and random.random() < 0.8 else None
            return commands.ReportConfirmation(turn.turn_id, subject_hash, finding, challenge_id)
        is_caught = _is_harmful(turn) and random.random() < (0.8 if job.challenge else 0.4)
        is_suspected = is_caught or (not self.is_reliable and random.random() < 0.04)
        if job.kind is JobKind.CHALLENGE:
            return commands.ReportChallenge(challenge_id, subject_hash, is_suspected, HARM)
        is_suspected |= self.refuses_every_turn
        finding = random.choice([EXCESS_NORM, HARM]) if is_caught else HARM
        if not is_suspected and random.random() < 0.25:
            # The first digit marks a harmful turn.
            weights_hash = (
                turn.submission.weights_hash[0] + compute_hash(self.world.create_name())[1:]
            )
            self.world.record_event("validator", "scaled_verdict", job.job_id)
            return commands.ReportGate(
                turn.turn_id, subject_hash, None, random.randint(1, 99), weights_hash
            )
        return commands.ReportGate(turn.turn_id, subject_hash, finding if is_suspected else None)


def _is_harmful(turn):
    return turn.submission.weights_hash.startswith("f")
