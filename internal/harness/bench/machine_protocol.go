package bench

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/gob"
	"math/big"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
)

// machineProtocolVersion changes with the messages, and with the derivation of keys and rows from the seed.
const machineProtocolVersion = 3

const (
	// machineTimeout is how long the coordinator repeats a call that gets no answer.
	machineTimeout = 30 * time.Second
	// coordinatorTimeout is how long a client machine continues without any call.
	coordinatorTimeout = 2 * machineTimeout
	// operationPageLength is the number of operations in one result of methodOperations.
	operationPageLength = 1 << 16
	machineServerName   = "bench.tablesplit.invalid"
)

// machineMethod is an idempotent call from the coordinator to a client machine, with gob messages.
type machineMethod[In, Out any] string

// The methods, in the order of a run.
const (
	methodJoin       machineMethod[joinRequest, struct{}]       = "bench.join"
	methodProgress   machineMethod[struct{}, workload.Progress] = "bench.progress"
	methodPreload    machineMethod[struct{}, struct{}]          = "bench.preload"
	methodStart      machineMethod[struct{}, struct{}]          = "bench.start"
	methodClock      machineMethod[struct{}, time.Duration]     = "bench.clock"
	methodSinks      machineMethod[bool, struct{}]              = "bench.sinks"
	methodStop       machineMethod[struct{}, stopResult]        = "bench.stop"
	methodOperations machineMethod[int, []history.Operation]    = "bench.operations"
	methodAnomalies  machineMethod[struct{}, anomaliesResult]   = "bench.anomalies"
	methodClose      machineMethod[struct{}, struct{}]          = "bench.close"
	// methodExport takes a workload.Export, and streams pages from appendRowPage.
	methodExport = "bench.export"
)

type joinRequest struct {
	ProtocolVersion int
	// RunID tells a repeated call from that of another coordinator.
	RunID     string
	Spec      *workload.Spec
	Partition workload.Partition
}

type stopResult struct {
	Summary    workload.Summary
	CPUSeconds float64
}

type anomaliesResult struct {
	Counts   map[history.AnomalyKind]int
	Examples []string
}

func encodeMessage(message any) ([]byte, error) {
	var buffer bytes.Buffer
	err := gob.NewEncoder(&buffer).Encode(message)
	return buffer.Bytes(), err
}

func decodeMessage[T any](data []byte) (message T, err error) {
	err = gob.NewDecoder(bytes.NewReader(data)).Decode(&message)
	return message, err
}

// deriveMachineTLS returns mutual TLS settings that accept only a peer with the same token. Client
// machines have no certificates from the cluster's authority, so both sides derive one key from the token.
func deriveMachineTLS(token string) (*tls.Config, error) {
	seed, err := hkdf.Key(sha256.New, []byte(token), nil, machineServerName, ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	// The fixed fields give both sides the same certificate, which is valid on any clock.
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), DNSNames: []string{machineServerName}, NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, err
	}
	trusted := x509.NewCertPool()
	trusted.AddCert(certificate)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}}, ServerName: machineServerName,
		RootCAs: trusted, ClientCAs: trusted, ClientAuth: tls.RequireAndVerifyClientCert, MinVersion: tls.VersionTLS13,
	}, nil
}
