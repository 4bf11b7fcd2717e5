"""Prints what psycopg 3 and psycopg2 return from the database at $DATABASE_URL."""

import io
import os

import psycopg
import psycopg2

URL = os.environ["DATABASE_URL"]
STATE = "SELECT concat(current_setting('app.tenant', true)), current_setting('TimeZone'), to_regclass('scratch')::text"


def query(connection, sql, parameters=None):
    with connection.cursor() as cursor:
        cursor.execute(sql, parameters)
        return cursor.fetchall() if cursor.description else cursor.rowcount


def report(label, value, others):
    """Prints value, and then lets each of others hold a server connection at once."""
    print(label, value, [query(other, STATE) for other in others])
    for other in others:
        query(other, "SET app.tenant = 'other'")
    for other in others:
        other.commit()


def run_common_steps(connection, others):
    connection.autocommit = True
    query(connection, "CREATE TABLE items (id serial PRIMARY KEY, name text UNIQUE)")
    query(connection, "SET TIME ZONE 'Asia/Tokyo'")
    report("set", query(connection, "SELECT set_config(%s, %s, false)", ["app.tenant", "main"]), others)
    for index in range(8):
        inserted = query(connection, "INSERT INTO items (name) VALUES (%s) RETURNING id, to_timestamp(id)::text", [f"é{index}"])
        report("insert", inserted, others)
    query(connection, "CREATE TEMP TABLE scratch AS TABLE items")
    report("temporary table", query(connection, STATE), others[:1])
    query(connection, "DROP TABLE scratch")
    query(connection, "SELECT pg_advisory_lock(1)")
    report("lock", query(others[0], "SELECT pg_try_advisory_xact_lock(1)"), others[:1])
    report("unlock", query(connection, "SELECT pg_advisory_unlock(1)"), others)
    with connection.cursor("reader", withhold=True) as cursor:
        cursor.execute("SELECT id FROM items ORDER BY id")
        while rows := cursor.fetchmany(3):
            report("cursor", rows, others[:1])
    report("state", query(connection, STATE), others)


def run_psycopg3():
    connection, *others = [psycopg.connect(URL) for _ in range(3)]
    run_common_steps(connection, others)
    with connection.transaction():
        query(connection, "SET app.tenant = 'committed'")
        try:
            with connection.transaction():
                query(connection, "SET app.tenant = 'rolled back'")
                query(connection, "INSERT INTO items (name) VALUES ('é0')")
        except psycopg.errors.UniqueViolation as error:
            print(error.sqlstate)
    report("savepoint", None, others)
    with connection.pipeline():
        connection.cursor().executemany("INSERT INTO items (name) VALUES (%s)", [[str(index)] for index in range(200)])
    with connection.cursor().copy("COPY items (name) FROM STDIN") as copy:
        copy.write_row(["copied"])
    report("pipeline and copy", query(connection, "SELECT count(*), max(id) FROM items"), others)
    # psycopg evicts its prepared statements with DEALLOCATE.
    connection.prepared_max = 2
    for index in range(5):
        report("evict", connection.execute(f"SELECT {index} + %s", [1], prepare=True, binary=True).fetchall(), others)
    print(query(connection, STATE), query(connection, "DROP TABLE items"))


def run_psycopg2():
    connection, *others = [psycopg2.connect(URL) for _ in range(3)]
    run_common_steps(connection, others)
    connection.autocommit = False
    with connection, connection.cursor() as cursor:
        cursor.copy_from(io.StringIO("copied\n"), "items", columns=["name"])
        large_object = connection.lobject(mode="rwb")
        large_object.write(b"contents")
        large_object.seek(0)
        print(large_object.read())
        large_object.unlink()
    report("copy", None, others)
    print(query(connection, "SELECT max(name) FROM items"), query(connection, STATE), query(connection, "DROP TABLE items"))
    connection.commit()


run_psycopg3()
run_psycopg2()
