package bench

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

var errRunEnded = errors.New("the run has ended")

// machineServer runs one partition of a coordinator's workload.
type machineServer struct {
	server  *rpc.Server
	cluster *config.Config
	// ctx outlives each call, so that a lost connection does not interrupt the load.
	ctx    context.Context
	cancel context.CancelCauseFunc

	joinMutex sync.Mutex
	session   atomic.Pointer[machineSession]
}

// machineSession is the state of the run that a machineServer has joined.
type machineSession struct {
	runID     string
	generator *clients
	// leaseTimer ends the run unless each call resets it.
	leaseTimer *time.Timer
	// These run once, and return the same result to a repeated call.
	preload func() error
	start   func() (cpuSeconds float64)
	stop    func() stopResult
}

// ServeClients runs a share of the clients of one Run that names listener in Options.ClientMachines,
// against cluster. It accepts only a coordinator with the same admin token, and returns when that run ends.
func ServeClients(ctx context.Context, cluster *config.Config, listener net.Listener) error {
	defer listener.Close()
	token, err := cluster.ReadAdminToken()
	if err != nil {
		return err
	}
	settings, err := deriveMachineTLS(token)
	if err != nil {
		return err
	}
	s := &machineServer{cluster: cluster, server: rpc.NewServer(rpc.ServerOptions{TLS: settings, Authenticate: func(presented string) (rpc.Identity, bool) {
		return rpc.Identity{Name: "coordinator", Right: rpc.RightAdmin}, subtle.ConstantTimeCompare([]byte(presented), []byte(token)) == 1
	}})}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.registerMethods()
	context.AfterFunc(s.ctx, s.server.Close)
	s.cancel(s.server.Serve(listener))
	s.server.Close()
	if session := s.session.Load(); session != nil {
		session.leaseTimer.Stop()
		session.stop()
		session.generator.close()
	}
	if err := context.Cause(s.ctx); !errors.Is(err, errRunEnded) {
		return err
	}
	return nil
}

func (s *machineServer) registerMethods() {
	type none = struct{}
	s.server.Handle(string(methodJoin), rpc.RightAdmin, func(_ context.Context, request rpc.Request) ([]byte, error) {
		if err := s.joinRun(request.Body); err != nil {
			return nil, err
		}
		return encodeMessage(none{})
	})
	handleMethod(s, methodProgress, func(m *machineSession, _ none) (workload.Progress, error) { return m.generator.GetProgress(), nil })
	handleMethod(s, methodPreload, func(m *machineSession, _ none) (none, error) { return none{}, m.preload() })
	handleMethod(s, methodStart, func(m *machineSession, _ none) (none, error) {
		m.start()
		return none{}, nil
	})
	handleMethod(s, methodClock, func(m *machineSession, _ none) (time.Duration, error) { return m.generator.GetElapsed(), nil })
	handleMethod(s, methodSinks, func(m *machineSession, isOpen bool) (none, error) {
		m.generator.SetSinksOpen(isOpen)
		return none{}, nil
	})
	handleMethod(s, methodStop, func(m *machineSession, _ none) (stopResult, error) { return m.stop(), nil })
	handleMethod(s, methodOperations, func(m *machineSession, skippedCount int) (page []history.Operation, _ error) {
		for index := max(skippedCount, 0); index < m.generator.Log.Len() && len(page) < operationPageLength; index++ {
			page = append(page, *m.generator.Log.Get(uint32(index + 1)))
		}
		return page, nil
	})
	handleMethod(s, methodAnomalies, func(m *machineSession, _ none) (anomaliesResult, error) {
		return anomaliesResult{Counts: m.generator.Anomalies.CountByKind(), Examples: m.generator.Anomalies.ListExamples()}, nil
	})
	handleMethod(s, methodClose, func(*machineSession, none) (none, error) {
		s.cancel(errRunEnded)
		return none{}, nil
	})
	s.server.HandleStream(methodExport, rpc.RightAdmin, func(ctx context.Context, request rpc.Request, send func([]byte) error) ([]byte, error) {
		session, export, err := acceptCall[workload.Export](s, request)
		if err != nil {
			return nil, err
		}
		return nil, convertToFinal(session.generator.IdentifyRows(ctx, export, func(rows []history.StoredRow) error {
			session.leaseTimer.Reset(coordinatorTimeout)
			return send(appendRowPage(make([]byte, 0, 3*len(rows)), rows))
		}))
	})
}

// convertToFinal keeps the coordinator from taking an error of the cluster for a lost call, which it would repeat.
func convertToFinal(err error) error {
	if err == nil {
		return nil
	}
	return failure.New(failure.Refused, "%v", err)
}

func acceptCall[In any](s *machineServer, request rpc.Request) (*machineSession, In, error) {
	input, err := decodeMessage[In](request.Body)
	session := s.session.Load()
	if session == nil {
		err = errors.New("this process has not joined the run")
	} else {
		session.leaseTimer.Reset(coordinatorTimeout)
	}
	return session, input, convertToFinal(err)
}

func handleMethod[In, Out any](s *machineServer, method machineMethod[In, Out], serve func(*machineSession, In) (Out, error)) {
	s.server.Handle(string(method), rpc.RightAdmin, func(_ context.Context, request rpc.Request) ([]byte, error) {
		session, input, err := acceptCall[In](s, request)
		if err != nil {
			return nil, err
		}
		output, err := serve(session, input)
		if err != nil {
			return nil, convertToFinal(err)
		}
		return encodeMessage(output)
	})
}

func (s *machineServer) joinRun(body []byte) error {
	request, err := decodeMessage[joinRequest](body)
	if err != nil || request.ProtocolVersion != machineProtocolVersion || request.Spec == nil {
		return failure.New(failure.Refused, "the request is not of protocol version %d: run the same release on every client machine", machineProtocolVersion)
	}
	s.joinMutex.Lock()
	defer s.joinMutex.Unlock()
	if session := s.session.Load(); session != nil && session.runID == request.RunID {
		return nil
	} else if session != nil {
		return failure.New(failure.Refused, "this process has already joined a run")
	}
	if err := request.Spec.Validate(); err != nil {
		return convertToFinal(err)
	}
	generator, err := connectClients(s.ctx, s.cluster, request.Spec, request.Partition)
	if err != nil {
		return convertToFinal(err)
	}
	session := &machineSession{runID: request.RunID, generator: generator}
	session.leaseTimer = time.AfterFunc(coordinatorTimeout, func() { s.cancel(fmt.Errorf("the coordinator made no call for %v", coordinatorTimeout)) })
	session.preload = sync.OnceValue(func() error { return generator.Preload(s.ctx) })
	restoreRuntime := func() {}
	session.start = sync.OnceValue(func() float64 {
		if s.ctx.Err() == nil {
			restoreRuntime = configureRuntime(s.ctx, request.Spec, request.Partition.Count)
			generator.Start(s.ctx)
		}
		return readOwnCPUSeconds()
	})
	session.stop = sync.OnceValue(func() stopResult {
		cpuBefore := session.start()
		generator.Stop()
		restoreRuntime()
		return stopResult{Summary: generator.Summarize(), CPUSeconds: readOwnCPUSeconds() - cpuBefore}
	})
	s.session.Store(session)
	return nil
}

func readOwnCPUSeconds() float64 {
	usage, _ := readProcessUsage(os.Getpid())
	return usage.cpuSeconds
}
