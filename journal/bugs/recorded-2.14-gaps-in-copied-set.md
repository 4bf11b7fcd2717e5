# A failing sink gains gaps in its copied set

- **Found by:** a model that listed the open faults in the journal.
- **Verdict:** Unchanged, and not run. By reading it breaks no promise.
- **Cause:** A pass continues with the other sinks while one backs off, so that no sink delays another.
- **Effect:** A gap arises only between two successes, so there is at most one per two ranges. The next pass fills the
  gaps, and the set merges. Until then the sink's state is larger.
