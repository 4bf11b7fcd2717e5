#!/usr/bin/python3
"""`prepare` can never complete on a child with a NOT VALID check, or with a check whose function calls another one.
"""
from harness import GROUP_DEFINITION, capture_error, is_error, run_scenario

CHECKS = """
    CREATE FUNCTION normalize_code(code text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(code)';
    CREATE FUNCTION is_code(code text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN length(normalize_code(code)) = 1; END';
    ALTER TABLE items ADD code text DEFAULT 'a' CONSTRAINT valid_code CHECK (is_code(code));
    UPDATE items SET quantity = 0 WHERE id = 1;
    ALTER TABLE items ADD CHECK (quantity > 0) NOT VALID"""


def check_scenario(environment, is_control):
    environment.create_databases(GROUP_DEFINITION + ("" if is_control else CHECKS))
    environment.create_cluster("--colocate", "items")
    has_bug = False
    for _ in range(2):
        result = environment.run_cli("prepare", check=False)
        update_result = capture_error(environment.run_on_source, "UPDATE shipments SET account_id = account_id + 1 WHERE id = 1")
        print(f"prepare: exit_code={result.returncode} {result.stdout.strip()[-120:]!r}; update of the parent: {str(update_result)[:90]}")
        has_bug = has_bug or is_error(update_result)
        environment.run_on_source("ALTER TABLE items DROP CONSTRAINT IF EXISTS valid_code")
    return has_bug, f"the application's update of the parent {'fails' if has_bug else 'succeeds'} after prepare"


run_scenario(check_scenario)
