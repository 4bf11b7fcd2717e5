package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// keyError is a mistake at a key such as "nodes.2.address".
type keyError struct{ key, message string }

func (e *keyError) Error() string { return e.key + ": " + e.message }

func newKeyError(key, format string, args ...any) error {
	return &keyError{key: key, message: fmt.Sprintf(format, args...)}
}

// LoadSchema reads and validates a file with a table's definition.
func LoadSchema(path string) (schema.Definition, error) {
	var definition schema.Definition
	document, err := decodeFile(path, &definition)
	if err != nil {
		return definition, err
	}
	return definition, locateError(path, document, validateSchema("", definition))
}

var (
	linePrefix   = regexp.MustCompile(`^line (\d+): (.*)`)
	unknownField = regexp.MustCompile(`field \S+ not found in type \S+`)
)

// decodeFile decodes a YAML file, in which an unknown key is an error, and returns its syntax tree.
func decodeFile(path string, value any) (*yaml.Node, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var document yaml.Node
	if err := yaml.Unmarshal(data, &document); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	err = decoder.Decode(value)
	if typeErr, ok := errors.AsType[*yaml.TypeError](err); ok {
		if match := linePrefix.FindStringSubmatch(typeErr.Errors[0]); match != nil {
			line, _ := strconv.Atoi(match[1])
			return nil, fmt.Errorf("%s:%d: %s: %s", path, line, findKey(&document, line), unknownField.ReplaceAllString(match[2], "unknown key"))
		}
	}
	if errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s is empty", path)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &document, nil
}

// walkKeys calls visit with the dotted key and line of each mapping entry and list element, parents first.
func walkKeys(node *yaml.Node, prefix string, visit func(key string, line int)) {
	for i, child := range node.Content {
		key, line := prefix, child.Line
		switch {
		case node.Kind == yaml.MappingNode && i%2 == 0:
			continue
		case node.Kind == yaml.MappingNode:
			key, line = prefix+"."+node.Content[i-1].Value, node.Content[i-1].Line
		case node.Kind == yaml.SequenceNode:
			key = prefix + "." + strconv.Itoa(i)
		}
		visit(strings.TrimPrefix(key, "."), line)
		walkKeys(child, key, visit)
	}
}

func findKey(document *yaml.Node, line int) (found string) {
	walkKeys(document, "", func(key string, keyLine int) {
		if keyLine <= line {
			found = key
		}
	})
	return found
}

// locateError adds to a keyError the line of its key or, if the key is missing, of its nearest parent.
func locateError(path string, document *yaml.Node, err error) error {
	mistake, ok := errors.AsType[*keyError](err)
	if !ok {
		return err
	}
	line := 1
	walkKeys(document, "", func(key string, keyLine int) {
		if strings.HasPrefix(mistake.key+".", key+".") {
			line = keyLine
		}
	})
	return fmt.Errorf("%s:%d: %w", path, line, err)
}
