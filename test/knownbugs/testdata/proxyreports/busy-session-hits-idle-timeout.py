#!/usr/bin/python3
"""idle_session_timeout ends a session that is never idle, if its statements run on a shard.

Report: pgbouncer/pgbouncer 125 (adapted: the timeout outside a transaction).
"""
import harness


def run_test(split, is_control):
    def run_steps(stage):
        table = "notes" if is_control else f"orders WHERE account_id = {stage.first_account}"

        def list_errors(url):
            statements = ["SET idle_session_timeout = '2s'", *[f"SELECT count(*), pg_sleep(0.5) FROM {table}"] * 6]
            with harness.open_connection(url) as connection:
                messages = [harness.run_statement(connection, statement)[1] for statement in statements]
                return [message for message in messages if message][:1]

        split.compare_function("errors of a busy session", list_errors)

    split.create_cluster()
    split.run_stages(run_steps)


harness.run_case(run_test)
