"""A split with the source on one PostgreSQL server and the shards on another."""
import os
import shutil

from harness import Environment, Server


def start_split(environment: Environment) -> tuple[Server, Server]:
    source, shards = environment.start_server("source"), environment.start_server("shards")
    source.create_databases("source")
    shards.create_databases("shard_0", "shard_1")
    source.run_sql("source", """CREATE TABLE loads (account bigint PRIMARY KEY, label text);
        INSERT INTO loads SELECT generate_series(1, 20), 'old'""")
    environment.start_cluster(source.get_url("source"), shards.get_url("shard_{shard}"))
    environment.copy_table()
    return source, shards


def create_backup(server: Server) -> None:
    server.run_tool("pg_basebackup", "-D", server.data_directory + ".backup", "-c", "fast", "-N", "-d", server.get_url("postgres"))


def restore_backups(*servers: Server) -> None:
    for server in servers:
        server.control("-m", "immediate", "stop")
    for server in servers:
        shutil.rmtree(server.data_directory)
        os.rename(server.data_directory + ".backup", server.data_directory)
        server.control("start")


def stop_nodes(environment: Environment) -> None:
    environment.run_cli("cluster", "down", "--dir", environment.cluster_directory)
