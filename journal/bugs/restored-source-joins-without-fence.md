# A restored source stayed open after it had learnt of the cutover

- **Found by:** a model that checked restores.
- **Symptom:** The source took plain SQL writes beside the shard.
- **Cause:** A source from before its fence could learn the epoch by joining the shard's log. Only a confirmation
  installed the triggers.
- **Fix:** Every transaction in which a table loses a shard without a fence record installs the triggers and drains the
  shard.
- **Test:** `TestSourceWithoutAFenceClosesAShardWhenItJoinsTheNewOwner`.
- **Cost:** None.
