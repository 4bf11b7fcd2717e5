package rpc

import (
	"context"
	"fmt"
	"maps"
	"slices"
)

// Right is what a token allows. Each right includes those before it.
type Right uint8

// The rights.
const (
	RightRead Right = iota + 1
	RightWrite
	RightAdmin
	RightNode
)

var rightNames = []string{"none", "read", "write", "admin", "node"}

func (r Right) String() string { return rightNames[r] }

// ParseRight returns the Right with the given name.
func ParseRight(name string) (Right, error) {
	if i := slices.Index(rightNames, name); i > 0 {
		return Right(i), nil
	}
	return 0, fmt.Errorf("right %q is not one of read, write, admin and node", name)
}

// Identity is the holder of a token.
type Identity struct {
	Name  string
	Right Right
}

// Request is one incoming call.
type Request struct {
	// Group is the replication group that the call addresses, or 0.
	Group uint32
	// Body belongs to the handler.
	Body []byte
	// Principal is the name of the caller's token.
	Principal string
}

// StreamHandler serves a request, and can send items before its result.
type StreamHandler = func(ctx context.Context, request Request, send func([]byte) error) ([]byte, error)

// Middleware wraps a handler.
type Middleware = func(next StreamHandler) StreamHandler

type handler struct {
	right Right
	// matchGroup is nil for a handler of every group.
	matchGroup func(group uint32) bool
	// Exactly one of async and blocking is set.
	async    func(Request, func([]byte, error))
	blocking func(context.Context, Request, func([]byte) error) ([]byte, error)
}

// Registrar adds handlers to a Server, which may already be serving.
type Registrar struct {
	server     *Server
	matchGroup func(group uint32) bool
}

// ForGroups returns a Registrar whose handlers get only the requests for groups that match.
func (r Registrar) ForGroups(match func(group uint32) bool) Registrar {
	return Registrar{server: r.server, matchGroup: match}
}

// Handle serves method in a goroutine per request. ctx ends when the caller cancels or disconnects.
func (r Registrar) Handle(method string, right Right, serve func(ctx context.Context, request Request) ([]byte, error)) {
	r.HandleStream(method, right, func(ctx context.Context, request Request, _ func([]byte) error) ([]byte, error) {
		return serve(ctx, request)
	})
}

// HandleStream is Handle for a method that sends items before its result. send blocks, and does not retain its argument.
func (r Registrar) HandleStream(method string, right Right, serve StreamHandler) {
	if wrap := r.server.options.Middleware[method]; wrap != nil {
		serve = wrap(serve)
	}
	r.add(method, handler{right: right, blocking: serve})
}

// HandleAsync serves method on the connection's read loop, in order. Blocking there delays the connection's other requests.
// serve calls reply once, from any goroutine. reply never blocks, and copies its argument.
func (r Registrar) HandleAsync(method string, right Right, serve func(request Request, reply func([]byte, error))) {
	r.add(method, handler{right: right, async: serve})
}

func (r Registrar) add(method string, added handler) {
	added.matchGroup = r.matchGroup
	r.server.mutex.Lock()
	defer r.server.mutex.Unlock()
	handlers := maps.Clone(*r.server.handlers.Load())
	handlers[method] = append(slices.Clone(handlers[method]), added)
	r.server.handlers.Store(&handlers)
}

func (s *Server) findHandler(method []byte, group uint32) *handler {
	candidates := (*s.handlers.Load())[string(method)]
	for i := range candidates {
		if candidates[i].matchGroup == nil || candidates[i].matchGroup(group) {
			return &candidates[i]
		}
	}
	return nil
}
