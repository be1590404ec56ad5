"""Databases for Synapses, in a PostgreSQL server that `roomstate-lab module` has started."""

import json
import os

import psycopg2


def arguments(database: str) -> dict:
    """How to connect. `ROOMSTATE_POSTGRES` holds psycopg2's arguments, as JSON."""
    return json.loads(os.environ["ROOMSTATE_POSTGRES"]) | {"dbname": database}


def connect(database: str = "postgres"):
    connection = psycopg2.connect(**arguments(database))
    connection.autocommit = True
    return connection


def run(database: str, *statements: str) -> list[tuple]:
    """Returns the rows of the last statement."""
    connection = connect(database)
    try:
        cursor = connection.cursor()
        for statement in statements:
            cursor.execute(statement)
        return cursor.fetchall() if cursor.description else []
    finally:
        connection.close()


def create(database: str, template: str = "template0", **settings):
    run(
        "postgres",
        f"DROP DATABASE IF EXISTS {database} WITH (FORCE)",
        f"CREATE DATABASE {database} TEMPLATE {template}",
        *(f"ALTER DATABASE {database} SET {name} = '{it}'" for name, it in settings.items()),
    )


def synapse_settings(database: str) -> dict:
    """The `database` section of Synapse's settings."""
    pool = {"cp_min": 1, "cp_max": 5, "application_name": "synapse"}
    return {"name": "psycopg2", "args": arguments(database) | pool}


def synapse_connections(database: str) -> list[tuple[int, str]]:
    """The process and the state of each. Unlike the connections of `run`, these stay open."""
    query = "SELECT pid, state FROM pg_stat_activity WHERE application_name = 'synapse'"
    return run("postgres", query + f" AND datname = '{database}'")
