package change

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

var messageTypes = []wire.Message{
	&Batch{}, &BatchResult{}, &Chunk{}, &Comparison{}, &ComparisonResult{}, &FingerprintPage{}, &Handoff{}, &Join{}, &Patch{}, &Read{},
	&ReadResult{}, &ReceiptPage{}, &Reset{}, &RowPage{}, &Scan{}, &ScanResult{}, &ShardVersion{}, &State{}, &Write{}, &WriteBatch{}, &WriteResult{},
	&Amendment{}, &Restart{},
}

func newMessage(typeIndex int) wire.Message {
	return reflect.New(reflect.TypeOf(messageTypes[typeIndex%len(messageTypes)]).Elem()).Interface().(wire.Message)
}

// fillValue sets every field by reflection, so a field that is added to a message but not to its codec fails the test.
func fillValue(random *rand.Rand, value reflect.Value) {
	if !value.CanSet() {
		return // an unexported field is not encoded
	}
	switch value.Kind() {
	case reflect.Struct:
		for i := range value.NumField() {
			fillValue(random, value.Field(i))
		}
	case reflect.Slice, reflect.Array:
		if length := random.IntN(4); value.Kind() == reflect.Slice && length > 0 {
			value.Set(reflect.MakeSlice(value.Type(), length, length))
		}
		for i := range value.Len() {
			fillValue(random, value.Index(i))
		}
	case reflect.Bool:
		value.SetBool(random.IntN(2) == 0)
	case reflect.String:
		value.SetString("abc"[:random.IntN(4)])
	case reflect.Int:
		value.SetInt(random.Int64N(MaxShardCount))
	default:
		value.SetUint(random.Uint64() >> random.IntN(64))
	}
	switch field := value.Addr().Interface().(type) {
	case *LogID:
		*field = []LogID{NoLog, TotalLog, 0, MaxShardCount - 1}[random.IntN(4)]
	case *RecordKind:
		*field = RecordPut + *field%RecordJump
	case *Page:
		field.IsPartial = false // Only a log and a sink in the reader's process have transactions.
	case *Record:
		field.Transaction, field.KeptColumns = 0, nil
		if field.IsPatch = field.IsPatch && field.Kind == RecordPut; field.IsPatch || field.Kind != RecordPut {
			field.ChangedColumns = 0
		}
	case *Handoff:
		field.Kind = min(field.Kind, RecordAbort)
	case *Operation:
		*field %= OperationDelete + 1
	case *Outcome:
		*field %= OutcomeTooLarge + 1
	case *Mode:
		*field %= ModeFinished + 1
	case *Action:
		*field %= ActionCancel + 1
	case *RequestID:
		if field.IsZero() {
			*field = RequestID{}
		}
	}
}

func generateMessage(seed int) wire.Message {
	message := newMessage(seed)
	fillValue(rand.New(rand.NewPCG(uint64(seed), 0)), reflect.ValueOf(message).Elem())
	return message
}

func TestCodecsRoundTripAndRejectTruncation(t *testing.T) {
	for seed := range 100 * len(messageTypes) {
		message, decoded := generateMessage(seed), newMessage(seed)
		encoded := wire.Marshal(message)
		if err := wire.Unmarshal(encoded, decoded); err != nil || !isEquivalent(reflect.ValueOf(message).Elem(), reflect.ValueOf(decoded).Elem()) {
			t.Fatalf("seed %d: %+v became %+v, error %v", seed, message, decoded, err)
		}
		for length := range encoded {
			// Without its last extension, a message is a whole one of version 1.
			rest := wire.NewReader(encoded[length:])
			isVersion1 := rest.Extension(omittedExtension) || rest.Extension(attemptExtension) || rest.Extension(revisionExtension) ||
				rest.Extension(columnHashesExtension) || rest.Extension(ExpectedColumnsExtension) || rest.Extension(AbsentColumnsExtension) ||
				rest.Extension(generationExtension) || rest.Extension(lifecycleExtension) || rest.Extension(voidsReceiptsExtension) ||
				rest.Extension(validatorExtension) || rest.Extension(needsValidatorExtension)
			prefix := newMessage(seed)
			if wire.Unmarshal(encoded[:length], prefix) != nil {
				continue
			}
			if !isVersion1 || !bytes.Equal(wire.Marshal(prefix), encoded[:length]) {
				t.Fatalf("seed %d: %T accepted %d of its %d bytes", seed, message, length, len(encoded))
			}
		}
	}
}

// isEquivalent is reflect.DeepEqual, except that a nil slice equals an empty one.
func isEquivalent(a, b reflect.Value) bool {
	isEqual := true
	switch a.Kind() {
	case reflect.Struct:
		for i := range a.NumField() {
			isEqual = isEqual && isEquivalent(a.Field(i), b.Field(i))
		}
	case reflect.Slice:
		isEqual = a.Len() == b.Len()
		for i := range a.Len() {
			isEqual = isEqual && isEquivalent(a.Index(i), b.Index(i))
		}
	default:
		isEqual = a.Equal(b)
	}
	return isEqual
}

func TestRecordOfUnknownKindIsRejected(t *testing.T) {
	for _, kind := range []RecordKind{0, RecordJump + 1} {
		if wire.Unmarshal(wire.Marshal(&Record{Kind: kind}), &Record{}) == nil {
			t.Errorf("kind %d was accepted", kind)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for seed := range 2 * len(messageTypes) {
		f.Add(uint8(seed), wire.Marshal(generateMessage(seed)))
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, data []byte) {
		message, again := newMessage(int(typeIndex)), newMessage(int(typeIndex))
		if wire.Unmarshal(data, message) != nil {
			return
		}
		encoded := wire.Marshal(message)
		if err := wire.Unmarshal(encoded, again); err != nil || !bytes.Equal(wire.Marshal(again), encoded) {
			t.Fatalf("%+v became %+v, error %v", message, again, err)
		}
	})
}

func FuzzParseVersion(f *testing.F) {
	for _, text := range []string{"1.2", "4294967295.18446744073709551615", "4294967296.1", "1", "1.2.3", "-1.2", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var version, again Version
		if version.UnmarshalText([]byte(text)) != nil {
			return
		}
		if formatted, _ := version.MarshalText(); again.UnmarshalText(formatted) != nil || again != version {
			t.Fatalf("%q parsed as %s and then as %s", text, version, again)
		}
	})
}
