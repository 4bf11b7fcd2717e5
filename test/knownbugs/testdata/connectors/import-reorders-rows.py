#!/usr/bin/python3
"""On PostgreSQL, import inserts the lines of a JSON Lines file out of order, so triggers and sequences store wrong values.

Steps: a ledger has a serial column and a BEFORE INSERT trigger that computes the account's running balance. Import six
entries of one account, of which every second one has the optional field `note`. --control gives every line that field.

Expected: entry numbers 1 to 6, and the balances 1, 3, 6, 10, 15, 21.
Got: lines 1, 3 and 5 are inserted before 2, 4 and 6. The balances are 1, 11, 4, 15, 9, 21, and import exits with 0.
"""
import itertools
import json

from harness import run_check

ENTRY_COUNT = 6


def check(cluster, is_control):
    cluster.start_postgresql()
    cluster.run_sql("""
        CREATE TABLE ledger (id bigint, account bigint, amount int, note text, entry_number serial, balance int, PRIMARY KEY (id, account));
        CREATE FUNCTION set_balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          NEW.balance := NEW.amount + (SELECT coalesce(sum(amount), 0) FROM ledger WHERE account = NEW.account);
          RETURN NEW;
        END $$;
        CREATE TRIGGER set_balance BEFORE INSERT ON ledger FOR EACH ROW EXECUTE FUNCTION set_balance()""")
    cluster.start_nodes_on_postgresql("ledger", "account")
    numbers = range(1, ENTRY_COUNT + 1)
    entries = [{"id": number, "account": 7, "amount": number, **({"note": "x"} if number % 2 or is_control else {})} for number in numbers]
    cluster.require_cli("import", "-", input="".join(json.dumps(entry) + "\n" for entry in entries))
    stored = cluster.run_sql("SELECT entry_number, balance FROM ledger ORDER BY id")
    expected = list(zip(numbers, itertools.accumulate(numbers)))
    return stored != expected, f"entry numbers and balances are {stored}, expected {expected}"


run_check(check)
