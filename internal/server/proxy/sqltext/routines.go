package sqltext

import (
	"math/rand/v2"
	"slices"
)

// sessionFlags are the flags that a statement gets from the code that it runs.
const sessionFlags = MayChangeSession | PinsSession | ReadsSequenceState | MayWrite | ChangesLiteralSettings |
	RunsOpaqueCode

// Definition is code in the database that a statement runs by mentioning Name. If Name is empty, any statement may run
// it, as through an operator or a constraint.
type Definition struct {
	Name, Body string
	// NeedsWrite marks a trigger, a default or a rule, which a read of the table does not run.
	NeedsWrite bool
	// IsOpaque marks a routine in another language than SQL and PL/pgSQL, or with dynamic SQL.
	IsOpaque bool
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
}

// NewRoutines computes the effects of each definition and of all that it mentions.
func NewRoutines(definitions []Definition) *Routines {
	routines := &Routines{id: rand.Uint64(), effects: map[routineKey]Effects{}}
	bodies := make([]*Statement, len(definitions))
	for i, definition := range definitions {
		bodies[i] = ClassifyRoutine(definition.Body)
	}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for i, definition := range definitions {
			added := routines.computeEffects(bodies[i])
			added.Flags &= sessionFlags
			if definition.NeedsWrite {
				added.Flags &^= MayWrite // The statement has that flag already.
			}
			if definition.IsOpaque {
				added.Flags |= RunsOpaqueCode
			}
			if len(bodies[i].SettingParameters) > 0 {
				added.Flags |= PinsSession
			}
			// EXECUTE of a variable can run any command.
			if slices.ContainsFunc(bodies[i].ExecutedNames, func(name string) bool { return name != "format" }) {
				added.Flags |= MayChangeSession | ChangesLiteralSettings
			}
			key := routineKey{name: definition.Name, needsWrite: definition.NeedsWrite}
			effects := routines.effects[key]
			if effects.Add(added) {
				routines.effects[key], hasChanged = effects, true
			}
		}
	}
	return routines
}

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
		const mayLeaveState = MayChangeSession | PinsSession | RunsOpaqueCode
		if r.effects[routineKey{}].Flags&mayLeaveState != 0 {
			reached.Flags |= RunsOpaqueCode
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
