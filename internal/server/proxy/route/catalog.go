package route

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// ValueType is a family of column types whose values have one canonical text.
type ValueType uint8

// The values of ValueType. A value of OtherType is passed on as the client wrote it, so it can serve a lookup but not
// as a key.
const (
	OtherType ValueType = iota
	IntegerType
	TextType
	UUIDType
	CharType
	EnumType
	// NumericType is numeric with a precision.
	NumericType
	BooleanType
	DateType
	// NewCatalog gives these to a shard key. See keyOnlyTypes.
	timestampType
	networkType
	hardwareAddressType
)

// Column is a column of a co-located or reference table.
type Column struct {
	Name string
	// Type is OtherType for text with a nondeterministic collation.
	Type ValueType
	// TypeOID is the source's OID of the type, or of a domain's base type. TypeName is its name without the schema.
	TypeOID  uint32
	TypeName string
	// DomainOID is 0 unless the type is a domain. Scale is that of a NumericType or a timestamp.
	DomainOID uint32
	Scale     int
	// MaxLength is the n of varchar(n), or 0.
	MaxLength int
	// IsNotNull means that a validated constraint rules out NULL. An identity column has a default.
	IsNotNull, HasDefault bool
	// IsComposite means that IS NULL also holds for a value whose fields are all NULL.
	IsComposite bool
	// HasComputedDefault means that the default is more than one call and its casts, as in 'INV-' || nextval(...).
	HasComputedDefault bool
	// IsGenerated means that the default is from a sequence, or a random UUID. UsesStartTime means that it calls now().
	IsGenerated, UsesStartTime bool

	// customSources has the types that a user's cast or = relates to the column's. BuildCatalog sets it.
	customSources []uint32
}

// ForeignKey is a validated foreign key between co-located tables. It joins rows of one shard key (R24).
type ForeignKey struct {
	Columns       []string
	Parent        string
	ParentColumns []string
}

// UniqueKey is a unique index on plain columns, without a predicate.
type UniqueKey struct {
	Name    string
	Columns []string
}

// Table is a co-located or reference table.
type Table struct {
	Name string
	// ShardKey is the name of the column. It is "" for a reference table.
	ShardKey string
	// KeySourceColumns is set if `prepare` has added the shard key. A trigger then overrides any value of it with that
	// of the parent which these columns reference.
	KeySourceColumns []string
	// Columns is in the order of SELECT *.
	Columns []*Column
	// UniqueKeys has the primary key first.
	UniqueKeys  []UniqueKey
	ForeignKeys []ForeignKey
	Cascades    []Cascade
	// UsesStartTime means that a trigger calls now(). MayReadReference means that a policy may read a reference table.
	UsesStartTime, MayReadReference bool
	// ExemptRoles has those to which none of its policies with a subquery or a call applies.
	ExemptRoles []string

	// locators has the ways to find a row's shard, best first. NewCatalog sets it.
	locators []locator
}

// GetColumn returns the named column, or nil.
func (t *Table) GetColumn(name string) *Column {
	for _, column := range t.Columns {
		if column.Name == name {
			return column
		}
	}
	return nil
}

// Group names the tables of the split.
type Group struct {
	Schema string
	// ShardKeys has the shard key column of each co-located table, including the main one.
	ShardKeys       map[string]string
	ReferenceTables []string
}

// ObjectKind is a namespace of the database.
type ObjectKind uint8

// The values of ObjectKind. A Relation is any row of pg_class.
const (
	Relation ObjectKind = iota
	Function
	Type
	Collation
	// TextSearchObject is a configuration or a dictionary.
	TextSearchObject
)

// Object is a named object of the source, including PostgreSQL's own.
type Object struct {
	Kind         ObjectKind
	Schema, Name string
	// IsInGroup means that a table of the group is, owns or depends on the object, so that every shard has it.
	IsInGroup bool
}

type objectKey struct {
	kind ObjectKind
	name string
}

// Catalog is what the planner knows of the source database. It is immutable.
type Catalog struct {
	// Schema is the group's.
	Schema string

	tables map[string]*Table
	// keyColumn is the shard key of a co-located table. They all have one canonical text.
	keyColumn *Column
	objects   map[objectKey][]Object
	reach     map[codeKey]reach
	// usedByGroup has the names in the group's functions and in those that they call. The shards get such objects too.
	usedByGroup map[codeKey]bool
	// schemas has every schema with an object, in sorted order.
	schemas              []string
	hasMissingTextSearch bool
	signatureIndex

	crossShardCode []*CrossShardCode
	// crossShardRuns has those that an event of a co-located table runs, directly or not.
	crossShardRuns map[codeKey][]codeRun
}

// Definitions is what a Catalog is built from.
type Definitions struct {
	// Schema has the group's Tables.
	Schema     string
	Tables     []*Table
	Objects    []Object
	Code       []Code
	TableCode  []*TableCode
	Signatures Signatures
}

// NewCatalog returns the Catalog of a database that has no overloads and no TableCode.
func NewCatalog(schema string, tables []*Table, objects []Object, code []Code) *Catalog {
	return BuildCatalog(Definitions{Schema: schema, Tables: tables, Objects: objects, Code: code}, nil)
}

// BuildCatalog takes ownership of definitions. If any TableCode needs them, it calls readTexts for the SQL of the
// expressions and bodies with the given IDs.
func BuildCatalog(definitions Definitions, readTexts func(ids []string) map[string]string) *Catalog {
	tables := definitions.Tables
	c := &Catalog{Schema: definitions.Schema, tables: map[string]*Table{}, objects: map[objectKey][]Object{}}
	for _, table := range tables {
		c.tables[table.Name] = table
		if key := table.GetColumn(table.ShardKey); key != nil {
			key.Type, c.keyColumn = cmp.Or(key.Type, keyOnlyTypes[key.TypeOID]), cmp.Or(c.keyColumn, key)
		}
	}
	for _, table := range tables {
		table.locators = c.listLocators(table)
	}
	schemas := map[string]bool{}
	for _, object := range definitions.Objects {
		key := objectKey{object.Kind, object.Name}
		c.objects[key], schemas[object.Schema] = append(c.objects[key], object), true
	}
	c.schemas = slices.Sorted(maps.Keys(schemas))
	c.indexSignatures(definitions.Signatures)
	c.computeReach(definitions.Code, definitions.Signatures)
	c.hasMissingTextSearch = slices.ContainsFunc(definitions.Objects, func(object Object) bool {
		return object.Kind == TextSearchObject && c.isMissingObject(object)
	})
	c.fillTexts(definitions, readTexts)
	c.analyzeTableCode(definitions.TableCode)
	return c
}

// GetTable returns the named co-located or reference table, or nil.
func (c *Catalog) GetTable(name string) *Table { return c.tables[name] }

// findObject resolves a name in the first of schemas that has it. hidesGroup means that a later schema has an object
// of the group, which the server takes instead if the role lacks USAGE on the first.
func (c *Catalog) findObject(kind ObjectKind, schemas []string, name string) (found *Object, hidesGroup bool) {
	candidates := c.objects[objectKey{kind, name}]
	for _, schema := range schemas {
		index := slices.IndexFunc(candidates, func(object Object) bool { return object.Schema == schema })
		switch {
		case index < 0:
		case found == nil:
			found = &candidates[index]
		case candidates[index].IsInGroup && !found.IsInGroup:
			return found, true
		}
	}
	return found, false
}

const systemSchema = "pg_catalog"

// listSchemas returns the schemas in which the server looks for an unqualified name, apart from the temporary one.
func (e Environment) listSchemas() []string {
	var schemas []string
	start, isQuoted := 0, false
	for index, c := range []byte(e.SearchPath + ",") {
		if isQuoted = isQuoted != (c == '"'); c != ',' || isQuoted {
			continue
		}
		name := decodeName(strings.Trim(e.SearchPath[start:index], spaces))
		if name == "$user" {
			name = e.User
		}
		schemas, start = append(schemas, name), index+1
	}
	if !slices.Contains(schemas, systemSchema) {
		return append([]string{systemSchema}, schemas...)
	}
	return schemas
}
