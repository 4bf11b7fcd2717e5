#!/usr/bin/python3
"""A bulk update on a shard ends a healthy listener's session, which loses most of the notifications.

Steps: a trigger notifies with the row as JSON. Cutover; one statement updates 100,000 shipments of one account. A listener reads
without a pause longer than 10 ms, at about 10,000 notifications a second.
Expected: 100,000 notifications, as before the cutover, where the server queues up to 8 GB.
Got: FATAL 54000, "the session's unread notifications exceed the proxy's limit". docs/proxy.md does not have that limit.
Control: no cutover.
"""
import time

from harness import BASE_DEFINITION, BugError, require_success, run_case

ROW_COUNT = 100_000
DEFINITION = BASE_DEFINITION + f"""
INSERT INTO shipments (account_id, status, note) SELECT 1, 'bulk', repeat('x', 100) FROM generate_series(1, {ROW_COUNT});
CREATE FUNCTION notify_change() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
  PERFORM pg_notify('changes', row_to_json(NEW)::text); RETURN NEW; END$$;
CREATE TRIGGER notify_change AFTER UPDATE ON shipments FOR EACH ROW EXECUTE FUNCTION notify_change();
"""


def run_test(split, is_control):
    split.start_split(DEFINITION)
    if not is_control:
        split.cut_over()
    with split.open_proxy_client() as listener, split.connect_to_proxy() as writer:
        listener.run_query("LISTEN changes")
        require_success(writer, "UPDATE shipments SET weight = 1 WHERE account_id = 1 AND status = 'bulk'")
        for received_count in range(ROW_COUNT):
            reply = listener.read_reply()
            if reply[0] != "A":
                raise BugError(f"after {received_count} of {ROW_COUNT} notifications the listener got {reply}")
            if received_count % 100 == 0:
                time.sleep(0.01)


if __name__ == "__main__":
    run_case(run_test)
