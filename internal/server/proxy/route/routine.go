package route

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
)

// Routine is one overload of a function, an aggregate, a procedure or an operator, including PostgreSQL's own.
type Routine struct {
	Schema, Name string
	// Function is the name of the function that implements an operator, and "" for any other routine.
	Function string
	// ParameterTypes has the input parameters, of which the last OptionalCount have a default.
	ParameterTypes []uint32
	OptionalCount  int
	IsVariadic     bool
	ResultType     uint32
	IsImmutable    bool
	// IsInGroup is as in Object. Extension is the name of the extension that owns the routine, or "".
	IsInGroup bool
	Extension string

	// The other fields are set for a routine in SQL or PL/pgSQL that initdb has not created.
	ParameterNames []string
	// ResultNames has the output parameters, or else the fields of a composite result.
	ResultNames []string
	// Definer is the owner of a routine with SECURITY DEFINER.
	SearchPath, Definer string
	// Body is "" for one that is stored parsed, and that could not be deparsed. ID is then its key in the texts.
	Body, ID     string
	IsProcedural bool

	// isOnShards means that a statement finds the routine on every shard.
	isOnShards bool
}

// DataType is a type of the source, including PostgreSQL's own.
type DataType struct {
	OID          uint32
	Schema, Name string
	// Category is pg_type.typcategory.
	Category string
	// Base is the type below a domain, Element that of an array's elements, and Array that of an array of the type.
	Base, Element, Array uint32
	// IsInGroup is as in Object.
	IsInGroup bool
}

// Cast is a row of pg_cast.
type Cast struct {
	Source, Target uint32
	// IsImplicit means that it applies to the arguments of a routine, and IsAutomatic that it needs no cast in the text.
	IsImplicit, IsAutomatic bool
	// IsBuiltin means that initdb has created it. IsInGroup and Extension are as in Routine.
	IsBuiltin, IsInGroup bool
	Extension            string
	// Function is "" for a cast without one.
	Function string
}

// Signatures is what the server resolves an overloaded name by.
type Signatures struct {
	Routines []*Routine
	Types    []*DataType
	Casts    []Cast
}

type routineKey struct {
	name       string
	isOperator bool
}

// signatureIndex is the part of a Catalog that tells which overload a call may use.
type signatureIndex struct {
	routines    map[routineKey][]*Routine
	types       map[uint32]*DataType
	typesByName map[[2]string]*DataType
	// implicitCasts is indexed by the source and the target.
	implicitCasts map[[2]uint32]bool
	// missingCasts has, by their target, the sources of the casts that the shards lack although they have both types.
	missingCasts map[uint32][]uint32
	// ambiguousNames has the names whose overloads differ in a way that matters to a route.
	ambiguousNames map[routineKey]bool
	// automaticReach is that of the casts which any statement can apply without naming anything.
	automaticReach reach
}

func (c *Catalog) indexSignatures(signatures Signatures) {
	c.routines, c.types = map[routineKey][]*Routine{}, map[uint32]*DataType{}
	c.typesByName, c.implicitCasts = map[[2]string]*DataType{}, map[[2]uint32]bool{}
	for _, routine := range signatures.Routines {
		key := routineKey{routine.Name, routine.Function != ""}
		c.routines[key] = append(c.routines[key], routine)
	}
	for _, dataType := range signatures.Types {
		c.types[dataType.OID], c.typesByName[[2]string{dataType.Schema, dataType.Name}] = dataType, dataType
	}
	for _, conversion := range signatures.Casts {
		c.implicitCasts[[2]uint32{conversion.Source, conversion.Target}] = conversion.IsImplicit
	}
}

// findMissingOverloads needs the reach of the functions. Its rules are those by which pgddl finds what the shards get.
func (c *Catalog) findMissingOverloads(signatures Signatures) {
	c.missingCasts, c.ambiguousNames = map[uint32][]uint32{}, map[routineKey]bool{}
	namedExtensions := map[string]bool{}
	for _, routine := range signatures.Routines {
		if routine.Extension != "" && routine.Function == "" && c.usedByGroup[codeKey{routine.Name, OnCall}] {
			namedExtensions[routine.Extension] = true
		}
	}
	columnTypes := c.listColumnTypes()
	// isCopied is for an operator or a cast.
	isCopied := func(extension, function string, types ...uint32) bool {
		if extension != "" {
			return namedExtensions[extension]
		}
		return c.reach[codeKey{function, OnCall}]&(ReadsShard|ReadsReference) == 0 && c.hasTypesOnShards(types...) &&
			slices.ContainsFunc(types, func(oid uint32) bool { return columnTypes[oid] })
	}
	for _, routine := range signatures.Routines {
		key := routineKey{routine.Name, routine.Function != ""}
		switch {
		case routine.Schema == systemSchema || routine.IsInGroup || namedExtensions[routine.Extension]:
			routine.isOnShards = true
		case key.isOperator:
			routine.isOnShards = isCopied(routine.Extension, routine.Function, routine.ParameterTypes...)
		default:
			routine.isOnShards = c.usedByGroup[codeKey{routine.Name, OnCall}]
		}
		if c.isMissing(routine) || routine.isCustomEquality() || c.getOperatorReach(routine) != 0 {
			c.ambiguousNames[key] = true
		}
		if key.isOperator && c.isMissing(routine) {
			c.reach[codeKey{routine.Name, OnOperator}] |= namesMissingOperator
		}
		if types := routine.ParameterTypes; key == (routineKey{"=", true}) && routine.Schema != systemSchema &&
			routine.Extension == "" && len(types) == 2 {
			c.addCustomConversion(types[0], types[1])
			c.addCustomConversion(types[1], types[0])
		}
	}
	for _, conversion := range signatures.Casts {
		if conversion.IsBuiltin || !c.hasTypesOnShards(conversion.Source, conversion.Target) {
			continue
		}
		if conversion.Function != "" && conversion.Extension == "" {
			c.addCustomConversion(conversion.Source, conversion.Target)
		}
		if conversion.IsAutomatic {
			c.automaticReach |= c.reach[codeKey{conversion.Function, OnCall}] & ReadsShard
		}
		if !conversion.IsInGroup && !isCopied(conversion.Extension, conversion.Function, conversion.Source, conversion.Target) {
			c.missingCasts[conversion.Target] = append(c.missingCasts[conversion.Target], conversion.Source)
		}
	}
}

// addCustomConversion records a function by which a value of one type becomes, or is compared with, one of another.
func (c *Catalog) addCustomConversion(source, target uint32) {
	sources := []uint32{source}
	if source == pgtype.TextOID || source == pgtype.VarcharOID {
		sources = []uint32{pgtype.TextOID, pgtype.VarcharOID}
	}
	for _, table := range c.tables {
		for _, column := range table.Columns {
			if column.TypeOID == target && source != target {
				column.customSources = append(column.customSources, sources...)
			}
		}
	}
}

// listColumnTypes returns the types of the group's columns, their elements and their arrays.
func (c *Catalog) listColumnTypes() map[uint32]bool {
	listed := map[uint32]bool{}
	for _, table := range c.tables {
		for _, column := range table.Columns {
			if dataType := c.types[column.TypeOID]; dataType != nil {
				listed[dataType.OID], listed[dataType.Element], listed[dataType.Array] = true, true, true
			}
		}
	}
	for oid, dataType := range c.types {
		listed[oid] = listed[oid] || dataType.IsInGroup
	}
	return listed
}

func (c *Catalog) hasTypesOnShards(oids ...uint32) bool {
	return !slices.ContainsFunc(oids, func(oid uint32) bool {
		return oid >= firstUserOID && (c.types[oid] == nil || !c.types[oid].IsInGroup)
	})
}

// isMissing reports whether a statement that uses only the shards' types can resolve to a routine that they lack. A
// value of any other type comes from a name that needs the source by itself.
func (c *Catalog) isMissing(routine *Routine) bool {
	return !routine.isOnShards && c.hasTypesOnShards(routine.ParameterTypes...)
}

// isCustomEquality reports whether the routine replaces = for a built-in type, as one that ignores case does.
func (r *Routine) isCustomEquality() bool {
	types := r.ParameterTypes
	return r.Name == "=" && r.Schema != systemSchema && len(types) == 2 && types[0] == types[1] && types[0] < firstUserOID
}

func (c *Catalog) getOperatorReach(routine *Routine) reach {
	if routine.Function == "" || routine.Schema == systemSchema {
		return 0
	}
	return c.getReach(codeKey{routine.Function, OnCall})
}

// anyType stands for a value of which the planner does not know the type.
const anyType = 0

// getBaseType returns the type below all domains.
func (c *Catalog) getBaseType(oid uint32) uint32 {
	for c.types[oid] != nil && c.types[oid].Base != 0 {
		oid = c.types[oid].Base
	}
	return oid
}

// acceptsArgument reports whether a parameter may take an argument. If in doubt, it does.
func (c *Catalog) acceptsArgument(parameterOID, argumentOID uint32) bool {
	parameterOID, argumentOID = c.getBaseType(parameterOID), c.getBaseType(argumentOID)
	parameter, argument := c.types[parameterOID], c.types[argumentOID]
	switch {
	case parameter == nil || argument == nil || argumentOID == pgtype.UnknownOID || parameter == argument,
		c.implicitCasts[[2]uint32{argumentOID, parameterOID}]:
		return true
	case parameter.Category == "A":
		return argument.Category == "A" && c.acceptsArgument(parameter.Element, argument.Element)
	case parameter.Category != "P":
		return false
	case strings.HasSuffix(parameter.Name, "nonarray"):
		return argument.Category != "A"
	}
	for suffix, category := range map[string]string{"array": "A", "enum": "E", "range": "R", "record": "C"} {
		if strings.HasSuffix(parameter.Name, suffix) {
			return argument.Category == category || parameter.Element != 0
		}
	}
	return true
}

// acceptsArguments is acceptsArgument for a whole call. It takes any arguments for a variadic routine.
func (c *Catalog) acceptsArguments(routine *Routine, arguments []uint32) bool {
	parameters := routine.ParameterTypes
	if len(arguments) < len(parameters)-routine.OptionalCount || len(arguments) > len(parameters) && !routine.IsVariadic {
		return false
	}
	for i, argument := range arguments {
		if (!routine.IsVariadic || i < len(parameters)-1) && !c.acceptsArgument(parameters[i], argument) {
			return false
		}
	}
	return true
}

// chooseOverloads returns those of candidates that the server may choose for the arguments. It applies the steps of
// the manual's "Type Conversion" up to that of the most exact matches.
func (c *Catalog) chooseOverloads(candidates []*Routine, arguments []uint32) (chosen []*Routine) {
	if len(candidates) > 0 && candidates[0].Function != "" && len(arguments) == 2 && slices.Contains(arguments, pgtype.UnknownOID) {
		known := arguments[0] + arguments[1] - pgtype.UnknownOID
		for _, candidate := range candidates {
			if slices.Equal(candidate.ParameterTypes, []uint32{known, known}) {
				return []*Routine{candidate}
			}
		}
	}
	bestCount, isKnown := 0, !slices.Contains(arguments, anyType)
	for _, candidate := range candidates {
		if !c.acceptsArguments(candidate, arguments) {
			continue
		}
		exactCount := 0
		for i, argument := range arguments[:min(len(arguments), len(candidate.ParameterTypes))] {
			if isKnown && c.getBaseType(candidate.ParameterTypes[i]) == c.getBaseType(argument) {
				exactCount++
			}
		}
		if exactCount > bestCount {
			bestCount, chosen = exactCount, chosen[:0]
		}
		if exactCount == bestCount {
			chosen = append(chosen, candidate)
		}
	}
	return chosen
}
