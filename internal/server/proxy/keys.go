package proxy

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/pgroute"
)

// resolveKeys fills routingState.target, and routingState.shards with the shards of its keys.
func (s *session) resolveKeys(found *subject) error {
	routing := &s.routing
	if found.unit.isPartial {
		return errBindTooLong
	}
	err := s.resolveTarget(found)
	if errors.Is(err, route.ErrUnknownValue) && found.hasUntypedValue {
		if found.parameterTypes, err = s.describeParameters(found); err != nil {
			return err
		}
		err = s.resolveTarget(found)
	}
	if err != nil {
		return err
	}
	routing.shards = routing.shards[:0]
	for _, key := range routing.target.Keys {
		routing.shards = addShard(routing.shards, s.proxy.computeShard(key))
	}
	return s.addSequenceShards(found.plan)
}

func (s *session) resolveTarget(found *subject) error {
	routing := &s.routing
	if found.plan.Has(route.NeedsEvaluation) {
		routing.target.Evaluate = s.evaluateFunction
	}
	if found.execution != nil {
		return found.statement.Resolve(found.execution.arguments, &routing.target)
	}
	routing.parameters = appendParameters(routing.parameters[:0], found.parameterTypes, found.arguments)
	found.hasUntypedValue = false
	defer clear(routing.parameters)
	for index, parameter := range routing.parameters {
		// The server takes its type from its first use, which need not be beside the column that the planner reads it
		// for.
		if parameter.TypeOID == 0 && (parameter.IsBinary || found.plan.IsRepeatedParameter(index)) {
			routing.parameters[index].TypeOID, found.hasUntypedValue = route.UnsupportedOID, true
		}
	}
	return found.statement.Resolve(routing.parameters, &routing.target)
}

// describeParameters returns the types that the source gives a statement's parameters, encoded as in a Parse.
func (s *session) describeParameters(found *subject) (string, error) {
	const maxDescribedCount = 100
	routing, key := &s.routing, statementKey{text: found.text.Text, parameterTypes: found.parameterTypes, privateID: 2}
	catalog := s.proxy.source.Catalog.GetRouting()
	if routing.describedCatalog != catalog || len(routing.describedTypes) >= maxDescribedCount {
		routing.describedCatalog, routing.describedTypes = catalog, map[uint64]string{}
	}
	hash := maphash.Comparable(hashSeed, key)
	if types, isKnown := routing.describedTypes[hash]; isKnown {
		return types, nil
	}
	if _, err := s.beginAttempt(destination{side: s.proxy.sourceSide}); err != nil {
		return "", err
	}
	server := s.server
	routing.attempt.state, server.part.hasRun = attemptOpen, true
	routing.transaction.recordDescription(found.plan)
	entry := server.addStatement(key, forRouting)
	server.output = pgwire.AppendParse(server.output, entry.name, key.text, key.parameterTypes)
	server.expect(request{messageType: pgwire.Parse, origin: forRouting, prepared: entry})
	server.output = pgwire.AppendStatementMessage(server.output, pgwire.Describe, entry.name)
	server.expect(request{messageType: pgwire.Describe, origin: forRouting, prepared: entry})
	if err := s.finishAttempt(); err != nil {
		return "", err
	}
	routing.describedTypes[hash] = entry.shape.parameterTypes
	return entry.shape.parameterTypes, nil
}

var errBindTooLong = &route.Refusal{
	Reason: "the statement's parameters exceed what the proxy can hold to find their shard",
	Fix:    "Send at most 64 MiB of parameters in one statement.",
}

func (p *Proxy) computeShard(key string) int { return pgroute.ComputeShard(key, len(p.shardSides)) }

func addShard(shards []int, added int) []int {
	if slices.Contains(shards, added) {
		return shards
	}
	return append(shards, added)
}

// appendParameters decodes the end of a Bind. parameterTypes is encoded as in a Parse.
func appendParameters(parameters []route.Parameter, parameterTypes string, arguments []byte) []route.Parameter {
	fields := pgwire.Fields{Rest: arguments}
	formats := fields.ReadBytes(2 * fields.ReadCount())
	for index := range fields.ReadCount() {
		parameter := route.Parameter{Value: fields.ReadValue()}
		if fields.IsInvalid {
			break
		}
		if offset := 2 * index; len(formats) > 0 {
			parameter.IsBinary = formats[min(offset, len(formats)-2)+1] == 1
		}
		if offset := 2 + 4*index; offset+4 <= len(parameterTypes) {
			parameter.TypeOID = binary.BigEndian.Uint32([]byte(parameterTypes[offset : offset+4]))
		}
		parameters = append(parameters, parameter)
	}
	return parameters
}

// findNamedShard returns the shard of the key that the client has named by a comment or a setting.
func (s *session) findNamedShard(found *subject) (shard int, isNamed bool, err error) {
	key, isNamed := found.query.NamedKey()
	if key = cmp.Or(key, s.getSettings().shardKey); !isNamed && key == "" {
		return 0, false, nil
	}
	catalog := s.proxy.source.Catalog.GetRouting()
	normalized, isValid := catalog.NormalizeKey(key)
	if s.getEnvironment().HasOtherEncoding && strings.ContainsFunc(key, func(r rune) bool { return r >= utf8.RuneSelf }) {
		query := "SELECT " + route.EncodeText("$1::pg_catalog.text")
		values, err := s.runQuery(destination{side: s.getCurrentSide()}, query, key)
		if err != nil {
			return 0, false, err
		}
		normalized, isValid = catalog.DecodeKey(values[0])
	}
	if !isValid {
		const invalidParameterValue = "22023"
		return 0, false, statementError{pgwire.NewError(invalidParameterValue,
			"%s is %q, which is not a value of the shard key", route.KeySetting, strings.ToValidUTF8(key, "?"))}
	}
	return s.proxy.computeShard(normalized), true, nil
}

// chooseForNewKey spreads the rows whose shard key is generated over all shards.
func (s *session) chooseForNewKey(found *subject, d decider) (destination, error) {
	shard, isNamed, err := s.findNamedShard(found)
	if isNamed || err != nil {
		return chooseUnlessFailed(d, found.plan, shard, err)
	}
	return d.chooseNewKey(found.plan, s.chooseNewShard())
}
