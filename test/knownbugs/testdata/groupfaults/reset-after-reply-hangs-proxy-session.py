#!/usr/bin/python3
"""A TCP reset of a server connection right after a reply makes a proxy session hang forever, with its locks.

Steps: tablesplit reaches the shards' server through a TCP relay, as through a load balancer. After the cutover a client
runs BEGIN, pg_advisory_xact_lock(7) and an UPDATE on a shard. The relay forwards the reply to the UPDATE, and then resets
that connection. The client sends COMMIT, and disconnects if it has no reply after 70 s, which is more than the proxy's
wait_timeout. The reset has to arrive before the proxy reads the reply, so after 100 attempts the relay pauses the proxy
for 20 ms meanwhile, as a busy host would. The control resets the connection 0.3 s after the reply.

Expected: "A session ends when any of its server connections does" (docs/proxy.md): 08006, and the lock is released.
Got: COMMIT is never answered. The session outlives its client, and keeps its open transaction and its advisory lock on the
source. No timeout applies to that wait. Under load, random resets of the relay's connections have the same effect.
"""
import contextlib, os, select, signal, socket, struct, threading, time
import psycopg
from harness import SetupError, run_scenario, wait_until

MARKER = b"reset after this reply"
READY_IN_TRANSACTION = b"Z\x00\x00\x00\x05T"
DEFINITION = """
CREATE TABLE shipments(id bigint, account_id bigint, note text, PRIMARY KEY (id, account_id));
INSERT INTO shipments VALUES (1, 1, '')"""


@contextlib.contextmanager
def pause_processes(pids):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.02)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def start_relay(target_port, reset_delay_seconds, paused_pids):
    """Returns the port of a relay that resets a connection after the reply that contains MARKER."""
    listener = socket.create_server(("127.0.0.1", 0), backlog=200)

    def forward_connection(client):
        with client, socket.create_connection(("127.0.0.1", target_port)) as server:
            for end in (client, server):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            is_marked = False
            try:
                while True:
                    for end in select.select([client, server], [], [])[0]:
                        if not (data := end.recv(65536)):
                            return
                        is_marked = is_marked or end is server and MARKER in data
                        if is_marked and end is server and data.endswith(READY_IN_TRANSACTION):
                            client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                            with pause_processes(paused_pids):
                                client.sendall(data)
                                if not reset_delay_seconds:
                                    client.close()
                            time.sleep(reset_delay_seconds)
                            return
                        (server if end is client else client).sendall(data)
            except OSError:
                pass

    def accept_connections():
        while True:
            threading.Thread(target=forward_connection, args=[listener.accept()[0]], daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[1]


def run(environment, is_control):
    source, shards = environment.start_server("source", "source"), environment.start_server("shards", "shards")
    source.run_sql(DEFINITION)
    paused_pids = []
    relay_port = start_relay(shards.port, 0.3 if is_control else 0, paused_pids)
    environment.start_cluster(source.get_url(), f"postgresql://postgres@127.0.0.1:{relay_port}/shards")
    environment.copy_tables()
    environment.run_cli("cutover")

    def count_locks():
        return source.run_sql("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 7 AND objsubid = 1")[0][0]

    for attempt in range(1, 11 if is_control else 111):
        if attempt == (6 if is_control else 101):
            paused_pids.append(environment.list_nodes("proxy")[0]["pid"])
        connection = environment.connect_proxy()
        try:
            connection.execute("BEGIN")
            connection.execute("SELECT pg_advisory_xact_lock(7)")
            connection.execute(f"UPDATE shipments SET note = 'held' WHERE account_id = 1 RETURNING '{MARKER.decode()}'")
            time.sleep(0.4 if is_control else 0.05)
            connection.pgconn.send_query(b"COMMIT")
            is_answered = bool(select.select([connection.pgconn.socket], [], [], 70)[0])
        except psycopg.OperationalError:
            is_answered = True
        connection.close()
        if not is_answered:
            time.sleep(5)
            return True, (f"attempt {attempt}: COMMIT got no reply in 70 s; 5 s after the client has disconnected, "
                          f"the source has {count_locks()} advisory lock of its transaction")
        wait_until(lambda: count_locks() == 0, 10, "the release of the lock")
    if shards.run_sql("SELECT count(*) FROM (TABLE shard_0.shipments UNION ALL TABLE shard_1.shipments) s WHERE note = 'held'")[0][0]:
        raise SetupError("the relay has not reset the connection")
    return False, f"each of {attempt} sessions ended at once, and released its lock"


run_scenario(run)
