# Summarizes the events of `go test -json`: each package's result, and the output of whatever failed or was skipped.
# A test's own messages come after its last log records, so that a truncated CI log still has them.
def is_log_record: test("^\\s*(time=|[0-9]{4}/[0-9]{2}/[0-9]{2} |=== )");

foreach (inputs | fromjson? // {Action: "build-output", Output: (. + "\n")}) as $event ({output: {}};
  "\($event.Package) \($event.Test)" as $key
  | .report = []
  | if $event.Action == "output" then
      .output[$key] += [$event.Output]
    elif $event.Action == "build-output" then
      .report = [$event.Output]
    elif $event.Action | IN("pass", "fail", "skip") then
      (.output[$key] // []) as $lines
      | del(.output[$key])
      | if $event.Action == "fail" or ($event.Action == "skip" and $event.Test) then
          .report = ($lines | map(select(is_log_record))[-20:] + map(select(is_log_record | not)))
        elif $event.Test | not then
          .report = $lines[-1:]
        else . end
      # A test that was running when its process panicked or timed out gets no result event.
      | if $event.Action == "fail" and ($event.Test | not) then
          .report = [.output | to_entries[] | select(.key | startswith($event.Package + " ")) | .value[] | select(is_log_record | not)] + .report
        else . end
    else . end;
  .report[])
