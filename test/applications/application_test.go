package applications

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"
)

const replyTimeout = 3 * time.Minute

// message is a request, or its reply with a result or an error. A tenant has one request in progress at a time.
type message struct {
	Step   string          `json:"step"`
	Tenant string          `json:"tenant"`
	Number int             `json:"number"`
	Result json.RawMessage `json:"result,omitempty"`
	Error  string          `json:"error,omitempty"`
}

// application is a process of a program in testdata.
//
// The program uses the database at $DATABASE_URL. With the argument "create" or "alter" it runs that migration.
// Otherwise it prints the names of its steps as a JSON array, and answers the lines of its standard input concurrently.
// A step's result has no generated id, and depends only on the earlier requests of its tenant, so two databases must
// give equal results.
type application struct {
	steps []string
	input io.Writer
	// replies maps each tenant to a chan message.
	replies sync.Map
	exited  chan struct{}
}

func createCommand(t *testing.T, commandLine []string, databaseURL string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), commandLine[0], commandLine[1:]...)
	command.Env, command.Stderr = append(os.Environ(), "DATABASE_URL="+databaseURL), t.Output()
	return command
}

func startApplication(t *testing.T, commandLine []string, databaseURL string) *application {
	command := createCommand(t, commandLine, databaseURL)
	a := &application{input: must(command.StdinPipe()), exited: make(chan struct{})}
	decoder := json.NewDecoder(bufio.NewReader(must(command.StdoutPipe())))
	requireSuccess(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	if err := decoder.Decode(&a.steps); err != nil {
		t.Fatalf("%v did not print its steps: %v", commandLine, err)
	}
	go a.dispatchReplies(decoder)
	return a
}

func (a *application) dispatchReplies(decoder *json.Decoder) {
	defer close(a.exited)
	for {
		var reply message
		if decoder.Decode(&reply) != nil {
			return
		}
		replies, _ := a.replies.Load(reply.Tenant)
		replies.(chan message) <- reply
	}
}

func (a *application) sendRequest(request message) message {
	replies := make(chan message, 1)
	a.replies.Store(request.Tenant, replies)
	if err := json.NewEncoder(a.input).Encode(request); err != nil {
		return message{Error: err.Error()}
	}
	select {
	case reply := <-replies:
		return reply
	case <-a.exited:
		return message{Error: "the application has exited"}
	case <-time.After(replyTimeout):
		return message{Error: "no reply within " + replyTimeout.String()}
	}
}
