# The generated tests repeat handoffs and omit two domains

- **Found by:** a model that listed the open faults in the journal.
- **Verdict:** No fault, by reading. Nothing was changed.
- **Handoffs:** Only refusals that depend on the machine's speed are repeated, and any other fails the test. The copies
  are compared after the repeats.
- **Domains:** PostgreSQL rewrites the table to add a column of a constrained domain, which `migrate` refuses as
  documented. Such columns are still generated in the initial table.
