package sqltext

import (
	"math/rand/v2"
	"slices"
)

// sessionFlags are the flags that a statement gets from the code that it runs.
const sessionFlags = DefersCode | MayRunDDL | MayChangeSession | PinsSession | ReadsSequenceState | MayWrite | ChangesLiteralSettings |
	RunsRoutine | MayCommit | implicitFlags

// implicitFlags are the flags that each statement on tables gets from the definitions without a name.
const implicitFlags = MayChangeSession | ChangesSettings | RunsDynamicCode | SetsUnlistedSetting | UsesUnlistedSetting |
	SetsSeed | UsesSeed | DependsOnSession | CachesSessionValue | MayPrepare

// Definition is code in the database that a statement runs by mentioning Name. If Name is empty, any statement may run
// it, as through an operator or a cast.
type Definition struct {
	Name, Body string
	// NeedsWrite marks a trigger, a default or a rule, which a read of the table does not run.
	NeedsWrite bool
	// IsImmutable marks a function that is declared so.
	IsImmutable bool
}

type routineKey struct {
	name       string
	needsWrite bool
}

// Routines knows the effects on a session of the functions, views and triggers of a database. It is immutable.
// Names have no schema, so objects of one name share their effects.
type Routines struct {
	// id lets a cached Statement name its Routines without retaining them.
	id      uint64
	effects map[routineKey]Effects
	// SettingNames has the custom settings that the definitions set or read.
	SettingNames []string
	// These mean that some definition has CachesSessionValue or MayPrepare.
	MayCacheSessionValue, MayRunPrepare bool
}

// NewRoutines computes the effects of each definition and of all that it mentions.
func NewRoutines(definitions []Definition) *Routines {
	routines := &Routines{id: rand.Uint64(), effects: map[routineKey]Effects{}}
	bodies := make([]*Statement, len(definitions))
	for i, definition := range definitions {
		bodies[i] = ClassifyRoutine(definition.Body)
		routines.SettingNames = append(append(routines.SettingNames, bodies[i].CustomSettings...), bodies[i].ReadSettings...)
	}
	slices.Sort(routines.SettingNames)
	routines.SettingNames = slices.Compact(routines.SettingNames)
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for i, definition := range definitions {
			added := routines.computeEffects(bodies[i])
			added.Flags &= sessionFlags
			if definition.NeedsWrite {
				added.Flags &^= MayWrite // The statement has that flag already.
			}
			if definition.IsImmutable && added.Flags&DependsOnSession != 0 {
				added.Flags, routines.MayCacheSessionValue = added.Flags|CachesSessionValue, true
			}
			routines.MayRunPrepare = routines.MayRunPrepare || added.Flags&MayPrepare != 0
			key := routineKey{name: definition.Name, needsWrite: definition.NeedsWrite}
			effects := routines.effects[key]
			if effects.Add(added) {
				routines.effects[key], hasChanged = effects, true
			}
		}
	}
	return routines
}

// GetID returns a number that identifies r.
func (r *Routines) GetID() uint64 { return r.id }

type reachedEffects struct {
	routinesID uint64
	Effects
}

// GetEffects returns the effects of a statement, with those of the code that it may run. The caller must not change
// their CustomSettings.
func (r *Routines) GetEffects(statement *Statement) Effects {
	if len(r.effects) == 0 {
		return statement.Effects
	}
	reached := statement.reached.Load()
	if reached == nil || reached.routinesID != r.id {
		reached = &reachedEffects{r.id, r.computeEffects(statement)}
		if implicit := r.effects[routineKey{}]; statement.Flags&MayUseTables != 0 {
			implicit.Flags &= implicitFlags
			reached.Add(implicit)
		}
		statement.reached.Store(reached)
	}
	return reached.Effects
}

func (r *Routines) computeEffects(statement *Statement) Effects {
	var effects Effects
	effects.Add(statement.Effects)
	for _, name := range statement.Names {
		effects.Add(r.effects[routineKey{name: name}])
		if statement.Flags&MayWrite != 0 {
			effects.Add(r.effects[routineKey{name: name, needsWrite: true}])
		}
	}
	return effects
}
