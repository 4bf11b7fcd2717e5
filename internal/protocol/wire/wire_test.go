package wire

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"
)

type sample struct {
	Number, Fixed uint64
	Flag          bool
	Data          []byte
	Text          string
}

func (s *sample) Encode(w *Writer) {
	w.Uvarint(s.Number)
	w.Uint64(s.Fixed)
	w.Bool(s.Flag)
	w.Bytes(s.Data)
	w.String(s.Text)
}

func (s *sample) Decode(r *Reader) {
	*s = sample{r.Uvarint(), r.Uint64(), r.Bool(), r.Bytes(), r.String()}
}

type sampleList struct{ samples []sample }

func (l *sampleList) Encode(w *Writer) { EncodeList(w, l.samples) }
func (l *sampleList) Decode(r *Reader) { l.samples = DecodeList(r, l.samples) }

func TestListRoundTripsAndRejectsEveryOtherLength(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		original := sampleList{rapid.SliceOf(rapid.Make[sample]()).Draw(t, "samples")}
		encoded := Marshal(&original)
		var decoded sampleList
		if err := Unmarshal(encoded, &decoded); err != nil || len(decoded.samples) != len(original.samples) {
			t.Fatalf("decoded %d of %d samples: %v", len(decoded.samples), len(original.samples), err)
		}
		for i, actual := range decoded.samples {
			expected := original.samples[i]
			if actual.Number != expected.Number || actual.Fixed != expected.Fixed || actual.Flag != expected.Flag ||
				!bytes.Equal(actual.Data, expected.Data) || actual.Text != expected.Text {
				t.Fatalf("sample %d is %v, expected %v", i, actual, expected)
			}
		}
		for length := range len(encoded) {
			if Unmarshal(encoded[:length], &decoded) == nil {
				t.Fatalf("the first %d of %d bytes were accepted", length, len(encoded))
			}
		}
		if Unmarshal(append(encoded, 0), &decoded) == nil {
			t.Fatal("a trailing byte was accepted")
		}
	})
}

func FuzzUnmarshal(f *testing.F) {
	f.Add(Marshal(&sampleList{[]sample{{1, 2, true, []byte("data"), "text"}}}))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x07})
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second sampleList
		if Unmarshal(data, &first) != nil {
			return
		}
		if err := Unmarshal(Marshal(&first), &second); err != nil || !bytes.Equal(Marshal(&first), Marshal(&second)) {
			t.Fatalf("the encoding of a decoded list does not round-trip: %v", err)
		}
	})
}

func TestToUint32PanicsInsteadOfWrapping(t *testing.T) {
	for value, expectsPanic := range map[int]bool{0: false, 1<<32 - 1: false, 1 << 32: true, -1: true} {
		func() {
			defer func() {
				if hasPanicked := recover() != nil; hasPanicked != expectsPanic {
					t.Errorf("the conversion of %d panicked: %t, expected %t", value, hasPanicked, expectsPanic)
				}
			}()
			if converted := ToUint32(value); int(converted) != value {
				t.Errorf("%d was converted to %d", value, converted)
			}
		}()
	}
}
