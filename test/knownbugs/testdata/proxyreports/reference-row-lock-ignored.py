#!/usr/bin/python3
"""FOR UPDATE on a row of a reference table does not block an insert that refers to that row.

Report: citusdata/citus 2864 (adapted: foreign keys to reference tables need locks that span the copies).
"""
import harness


def run_test(split, is_control):
    def run_steps(stage):
        account, carrier = stage.first_account, 10 + stage.number
        table, column, key = ("accounts", "account_id", account) if is_control else ("carriers", "carrier_id", carrier)
        count_query = f"SELECT count(*) FROM orders WHERE {column} = {key}"
        with split.open_sessions() as holder, split.open_sessions() as writer:
            holder.compare_statements("BEGIN", f"SELECT name FROM {table} WHERE id = {key} FOR UPDATE", count_query)
            writer.compare_statements("SET lock_timeout = '1s'",
                                      f"INSERT INTO orders (account_id, carrier_id, label) VALUES ({account}, {carrier}, 'late')")
            holder.compare_statements(count_query, "COMMIT")

    split.create_cluster()
    split.run_stages(run_steps)


harness.run_case(run_test)
