# The abort of a failed start was incomplete after 70 s

- **Verdict:** Not reproduced.
- **Found by:** a model that reviewed the handoffs, in one run on a saturated machine in which the source crashed three times.
- **Tried:** Six starts, each with a crash of the source 30 to 450 ms later and two more after it. Each start failed, and
  the phase was `idle` within 0.2 s of the last restart.
