#!/usr/bin/python3
"""A source that has the extension intarray in the schema public cannot be split.

Steps: CREATE EXTENSION intarray in the source, which no table uses. Run `check` and `start`.
Expected: both exit with 0.
Got: "operator is not unique: smallint[] <@ smallint[]; fix: the server's log has the details".
Control: no extension.
"""
from harness import BASE_DEFINITION, BugError, SetupError, run_case


def run_test(split, is_control):
    try:
        split.start_split(BASE_DEFINITION + ("" if is_control else "CREATE EXTENSION intarray;"))
    except SetupError as error:
        if "operator is not unique" in str(error):
            raise BugError(str(error))
        raise
    split.cut_over()


if __name__ == "__main__":
    run_case(run_test)
