package operator

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"time"
)

// browser drives one tab of headless Chromium through the DevTools protocol on a pipe.
type browser struct {
	*session
	commands, replies *os.File
	reader            *bufio.Reader
	sessionID         string
	lastID            int
	// requestedURLs and scriptErrors collect the tab's events.
	requestedURLs, scriptErrors []string
}

// findChromium skips the test if Chromium is not installed.
func findChromium(skip func(...any)) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	skip("no chromium is on PATH")
	return ""
}

func createPipe() (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	return must(reader, err), writer
}

func (s *session) startBrowser(path string) *browser {
	profile := must(os.MkdirTemp("", "chromium"))
	arguments := strings.Fields("--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update " +
		"--disable-sync --hide-scrollbars --remote-debugging-pipe")
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium does not start as root otherwise
	}
	command := exec.Command(path, append(arguments, "--user-data-dir="+profile, "about:blank")...)
	childInput, commands := createPipe()
	replies, childOutput := createPipe()
	command.ExtraFiles = []*os.File{childInput, childOutput}
	if err := command.Start(); err != nil {
		s.Fatal(err)
	}
	_, _ = childInput.Close(), childOutput.Close()
	s.Cleanup(func() {
		_ = commands.Close() // Chromium exits at the end of its input
		timer := time.AfterFunc(10*time.Second, func() { _ = command.Process.Kill() })
		_, _, _, _ = command.Wait(), timer.Stop(), replies.Close(), os.RemoveAll(profile)
	})
	b := &browser{session: s, commands: commands, replies: replies, reader: bufio.NewReader(replies)}
	target := b.call("Target.createTarget", map[string]any{"url": "about:blank"})
	b.sessionID = b.call("Target.attachToTarget", map[string]any{"targetId": target["targetId"], "flatten": true})["sessionId"].(string)
	for _, domain := range []string{"Runtime", "Log", "Network"} {
		b.call(domain+".enable", map[string]any{})
	}
	return b
}

func (b *browser) call(method string, parameters map[string]any) map[string]any {
	b.Helper()
	b.lastID++
	request := map[string]any{"id": b.lastID, "method": method, "params": parameters}
	if b.sessionID != "" {
		request["sessionId"] = b.sessionID
	}
	must(b.commands.Write(append(must(json.Marshal(request)), 0)))
	_ = b.replies.SetReadDeadline(time.Now().Add(commandTimeout))
	for {
		var message struct {
			ID            int
			Method        string
			Result, Error map[string]any
			Params        struct {
				Request struct{ URL string }
				Entry   struct{ Source, Level string }
			}
		}
		text, err := b.reader.ReadBytes(0)
		if err == nil {
			err = json.Unmarshal(text[:len(text)-1], &message)
		}
		switch entry := message.Params.Entry; {
		case err != nil || message.Error != nil:
			b.Fatalf("%s fails: %v %v", method, err, message.Error)
		case message.ID == b.lastID:
			return message.Result
		case message.Method == "Network.requestWillBeSent":
			b.requestedURLs = append(b.requestedURLs, message.Params.Request.URL)
		case message.Method == "Runtime.exceptionThrown" || (entry.Level == "error" && entry.Source != "network"):
			b.scriptErrors = append(b.scriptErrors, string(text))
		}
	}
}

// evaluate returns the value of a JavaScript expression, in which $ and $$ select elements.
func (b *browser) evaluate(expression string) any {
	b.Helper()
	result := b.call("Runtime.evaluate", map[string]any{"expression": expression, "returnByValue": true, "includeCommandLineAPI": true})
	if result["exceptionDetails"] != nil {
		b.Fatalf("%s throws %v", expression, result["exceptionDetails"])
	}
	return result["result"].(map[string]any)["value"]
}

func (b *browser) waitFor(condition string) {
	b.Helper()
	b.waitUntil(condition, func() bool { return b.evaluate(condition) == true })
}

// submitText replaces the text of an input as the keyboard does, and presses Enter.
func (b *browser) submitText(selector, text string) {
	b.evaluate("$(`" + selector + "`).focus(); $(`" + selector + "`).select()")
	b.call("Input.insertText", map[string]any{"text": text})
	b.call("Input.dispatchKeyEvent", map[string]any{"type": "keyDown", "key": "Enter", "windowsVirtualKeyCode": 13, "text": "\r"})
}
