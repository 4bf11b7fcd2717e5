#!/usr/bin/python3
"""A repeated upsert into a table with a generated shard key inserts a row on each shard.

Steps: accounts has a generated id, and unique indexes on lower(email), on (phone) WHERE deleted_at IS NULL, and on
(handle, realm), where realm has a constant default. After the cutover, run one `INSERT ... ON CONFLICT ... DO UPDATE`
12 times for each index, from one session, for a row that exists already.
Expected: the existing row's id each time, as for a plain unique column, or TS005 ("a computed key of ON CONFLICT").
Got: several ids for one value. Every read across shards then gets TS002.
Control: the arbiter is a plain unique column.
"""
from harness import BASE_DEFINITION, BugError, is_refusal, run_case, run_statement

DEFINITION = BASE_DEFINITION + """
ALTER TABLE accounts ADD code text UNIQUE, ADD email text, ADD phone text, ADD deleted_at timestamptz, ADD handle text,
  ADD realm text NOT NULL DEFAULT 'main', ADD UNIQUE (handle, realm);
CREATE UNIQUE INDEX ON accounts (lower(email));
CREATE UNIQUE INDEX ON accounts (phone) WHERE deleted_at IS NULL;
UPDATE accounts SET code = 'ann', email = 'ann', phone = 'ann', handle = 'ann' WHERE id = 1;
"""
ARBITERS = {"email": "(lower(email))", "phone": "(phone) WHERE deleted_at IS NULL", "handle": "(handle, realm)"}


def run_test(split, is_control):
    split.start_split(DEFINITION)
    split.cut_over("--relax-constraints")
    differences = []
    with split.connect_to_proxy() as proxy:
        for column, arbiter in ({"code": "(code)"} if is_control else ARBITERS).items():
            upsert = f"INSERT INTO accounts ({column}) VALUES ('ann') ON CONFLICT {arbiter} DO UPDATE SET name = 'Ann' RETURNING id"
            results = [run_statement(proxy, upsert) for _ in range(12)]
            row_ids = {str(result) for result in results if not is_refusal(result)}
            if row_ids - {"[(1,)]"}:
                differences.append(f"ON CONFLICT {arbiter}: expected the id 1, got {sorted(row_ids)}")
        print("SELECT count(*) FROM accounts:", run_statement(proxy, "SELECT count(*) FROM accounts"))
    if differences:
        raise BugError("\n".join(differences))


if __name__ == "__main__":
    run_case(run_test)
