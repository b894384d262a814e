def poll_for_job(table, validator_index, time_ms):
    table.record_poll(validator_index, None, time_ms)
    job = table.take_job(validator_index, time_ms)
    return job and job.job_id
