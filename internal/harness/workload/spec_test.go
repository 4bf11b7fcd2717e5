package workload

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestDefaultsAreTheReferenceWorkload(t *testing.T) {
	spec, err := Load("../../../workloads/reference.yaml")
	if err != nil {
		t.Fatal(err)
	}
	if expected := NewDefaultSpec(); !reflect.DeepEqual(*spec, expected) {
		t.Fatalf("reference.yaml is %+v: expected %+v", *spec, expected)
	}
}

func listWorkloadFiles(t testing.TB) []string {
	top, _ := filepath.Glob("../../../workloads/*.yaml")
	nested, _ := filepath.Glob("../../../workloads/*/*.yaml")
	if len(top) == 0 || len(nested) == 0 {
		t.Fatal("found no workload files")
	}
	return append(top, nested...)
}

func TestCommittedWorkloadsAreValid(t *testing.T) {
	for _, path := range listWorkloadFiles(t) {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestParseKeepsNestedDefaultsAndExpandsSteps(t *testing.T) {
	spec, err := Parse([]byte("\ufeffaccounts: {hot_share: 0.5}\r\nsteps: [copy, {repeat: {count: 2, steps: [{cutover: {shards: [0, 5]}}, {wait: 1s}]}}, {pause: shard/3}]\r\n"))
	if err != nil {
		t.Fatal(err)
	}
	cutover, wait := Step{Name: StepCutover, Shards: []int{0, 5}}, Step{Name: StepWait, Duration: time.Second}
	expected := []Step{{Name: StepCopy}, cutover, wait, cutover, wait, {Name: StepPause, Target: "shard/3"}}
	steps := ExpandSteps(spec.Steps)
	if !reflect.DeepEqual(steps, expected) || spec.Accounts != (Accounts{Count: 100_000, Zipf: 1.1, HotShare: 0.5}) {
		t.Fatalf("the steps are %v and the accounts are %+v", steps, spec.Accounts)
	}
	if index := (Fault{During: StepWait, Occurrence: 2}).FindStep(steps); index != 4 {
		t.Fatalf("the second wait is step %d: expected 4", index)
	}
}

func TestParseNamesTheMistake(t *testing.T) {
	for text, expected := range map[string]string{
		"row: 5":                              "field row not found",
		"mix: {upsert: 1}":                    "field upsert not found",
		"cluster: {memroy: 1GiB}":             "field memroy not found",
		"cluster: {nodes: {shards: 3}}":       "cluster.nodes",
		"cluster: {log_retention: 1s}":        "source_log_retention",
		"steps: [{cutover: {shard: [1]}}]":    "field shard not found",
		"steps: [cutoff]":                     `unknown step "cutoff"`,
		"steps: [{verify: 1}]":                "takes no argument",
		"steps: [wait]":                       "needs a duration",
		"steps: [{wait: 5}]":                  "time.Duration",
		"steps: [{pause: shard/64}]":          `target "shard/64"`,
		"steps: [{rollback: {shards: [64]}}]": "shards is 64",
		"mix: {insert: 0.5}":                  "mix sums to 1.300",
		"writes_per_second: .nan":             "writes_per_second is NaN",
		"key_distribution: uuid":              "key_distribution",
		"faults: [{during: copy, action: kill, target: reader, delay: 1s}]":                     "field delay not found",
		"faults: [{during: repair, action: kill, target: reader}]":                              "would never fire",
		"faults: [{during: copy, action: crash, target: reader}]":                               `action is "crash"`,
		"faults: [{during: copy, action: wipe, target: all}]":                                   "would destroy every replica",
		"steps: [{repeat: {count: 99999, steps: [{repeat: {count: 99999, steps: [verify]}}]}}]": "expands to more than",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: the error is %v: expected %q in it", text, err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, path := range listWorkloadFiles(f) {
		data, err := os.ReadFile(path)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if spec, err := Parse(data); err == nil && len(ExpandSteps(spec.Steps)) > maxExpandedSteps {
			t.Fatal("an accepted workload has too many steps")
		}
	})
}
