#!/usr/bin/python3
"""A notification from a shard is not converted to the listener's client_encoding.

Steps: a trigger notifies with an account's name. Cutover; a LATIN1 session listens; another sets the name to 'café'.
Expected: 'café'.
Got: 'cafÃ©'.
Control: no cutover.
"""
import time

from harness import BASE_DEFINITION, BugError, require_success, run_case

DEFINITION = BASE_DEFINITION + """
CREATE FUNCTION notify_name() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_notify('names', NEW.name); RETURN NEW; END$$;
CREATE TRIGGER notify_name AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION notify_name();
"""


def run_test(split, is_control):
    split.start_split(DEFINITION)
    if not is_control:
        split.cut_over()
    payloads = []
    with split.connect_to_proxy(client_encoding="LATIN1") as listener, split.connect_to_proxy() as writer:
        listener.add_notify_handler(lambda notification: payloads.append(notification.payload))
        require_success(listener, "LISTEN names")
        require_success(writer, "UPDATE accounts SET name = 'café' WHERE id = 1")
        time.sleep(1)
        require_success(listener, "SELECT 1")
    if payloads != ["café"]:
        raise BugError(f"expected ['café'], got {payloads}")


if __name__ == "__main__":
    run_case(run_test)
