package workload

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// StepName is the type of a Step.
type StepName string

// The steps.
const (
	StepStart    StepName = "start"    // starts the split without waiting for the copy
	StepCopy     StepName = "copy"     // starts the split and waits for the copy
	StepCatchUp  StepName = "catch-up" // waits until every sink is complete and current
	StepVerify   StepName = "verify"
	StepRepair   StepName = "repair" // verify --repair
	StepCutover  StepName = "cutover"
	StepRollback StepName = "rollback"
	StepWait     StepName = "wait"
	StepPause    StepName = "pause"
	StepResume   StepName = "resume"
	StepThrottle StepName = "throttle"
	StepRebuild  StepName = "rebuild" // refills a sink and waits for it
	StepAbort    StepName = "abort"
	StepRepeat   StepName = "repeat"
)

var stepNames = []StepName{
	StepStart, StepCopy, StepCatchUp, StepVerify, StepRepair, StepCutover, StepRollback,
	StepWait, StepPause, StepResume, StepThrottle, StepRebuild, StepAbort, StepRepeat,
}

// Step is one operator action. Which fields apply depends on Name.
type Step struct {
	Name          StepName
	Duration      time.Duration // wait
	Target        string        // pause, resume, rebuild
	RowsPerSecond int           // throttle
	Shards        []int         // cutover, rollback; empty means all
	RandomShards  bool          // cutover, rollback: a seeded random subset
	Count         int           // repeat
	Steps         []Step        // repeat
}

// UnmarshalYAML decodes "NAME" or "{NAME: ARGUMENT}". It takes the function form
// because that form keeps the decoder's check for unknown keys.
func (s *Step) UnmarshalYAML(unmarshal func(any) error) error {
	var captured nodeCapture
	if err := unmarshal(&captured); err != nil {
		return err
	}
	node := captured.Node
	isMapping := node.Kind == yaml.MappingNode && len(node.Content) == 2
	s.Name = StepName(node.Value)
	if isMapping {
		s.Name = StepName(node.Content[0].Value)
	}
	if !slices.Contains(stepNames, s.Name) {
		return fmt.Errorf("line %d: unknown step %q: expected NAME or {NAME: ARGUMENT} with one of %s", node.Line, s.Name, joinNames(stepNames))
	}
	if !isMapping || node.Content[1].Tag == "!!null" {
		return nil
	}
	var err error
	switch s.Name {
	case StepWait:
		s.Duration, err = decodeArgument[time.Duration](unmarshal)
	case StepPause, StepResume, StepRebuild:
		s.Target, err = decodeArgument[string](unmarshal)
	case StepThrottle:
		s.RowsPerSecond, err = decodeArgument[int](unmarshal)
	case StepCutover, StepRollback:
		var argument handoffArgument
		argument, err = decodeArgument[handoffArgument](unmarshal)
		s.Shards, s.RandomShards = argument.Shards, argument.RandomShards
	case StepRepeat:
		var argument repeatArgument
		argument, err = decodeArgument[repeatArgument](unmarshal)
		s.Count, s.Steps = argument.Count, argument.Steps
	default:
		err = fmt.Errorf("line %d: step %s takes no argument", node.Line, s.Name)
	}
	return err
}

type nodeCapture struct{ Node *yaml.Node }

func (c *nodeCapture) UnmarshalYAML(node *yaml.Node) error {
	c.Node = node
	return nil
}

type handoffArgument struct {
	Shards       []int `yaml:"shards"`
	RandomShards bool  `yaml:"random_shards"`
}

type repeatArgument struct {
	Count int    `yaml:"count"`
	Steps []Step `yaml:"steps"`
}

// decodeArgument decodes the value of a mapping with one entry.
func decodeArgument[T any](unmarshal func(any) error) (argument T, err error) {
	var mapping map[string]T
	err = unmarshal(&mapping)
	for _, value := range mapping {
		argument = value
	}
	return argument, err
}

func (s Step) String() string {
	switch {
	case s.Name == StepWait:
		return fmt.Sprintf("%s %v", s.Name, s.Duration)
	case s.Name == StepThrottle:
		return fmt.Sprintf("%s %d", s.Name, s.RowsPerSecond)
	case s.Target != "":
		return fmt.Sprintf("%s %s", s.Name, s.Target)
	case len(s.Shards) > 0:
		return fmt.Sprintf("%s %v", s.Name, s.Shards)
	default:
		return string(s.Name)
	}
}

// ExpandSteps returns steps with each repeat step replaced by its repetitions.
func ExpandSteps(steps []Step) []Step {
	var expanded []Step
	for _, step := range steps {
		if step.Name == StepRepeat {
			expanded = append(expanded, slices.Repeat(ExpandSteps(step.Steps), step.Count)...)
		} else {
			expanded = append(expanded, step)
		}
	}
	return expanded
}

func joinNames[T ~string](names []T) string {
	texts := make([]string, len(names))
	for index, name := range names {
		texts[index] = string(name)
	}
	return strings.Join(texts, ", ")
}
