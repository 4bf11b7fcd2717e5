package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"
	"golang.org/x/text/language"
	"golang.org/x/text/message"
)

const (
	progressBarWidth = 24
	// logProgressInterval is the time between progress lines when stderr is not a terminal.
	logProgressInterval = 2 * time.Second
)

// sprintf is fmt.Sprintf with thousands separators.
var sprintf = func() func(string, ...any) string {
	printer := message.NewPrinter(language.English)
	return func(format string, args ...any) string { return printer.Sprintf(format, args...) }
}()

func isTerminal(writer io.Writer) bool {
	file, ok := writer.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// progressLine shows a long command's progress on stderr: redrawn on a terminal, and otherwise as occasional lines.
type progressLine struct {
	output     io.Writer
	isTerminal bool
	lastPrint  time.Time
}

func (a *application) newProgressLine() *progressLine {
	return &progressLine{output: a.stderr, isTerminal: isTerminal(a.stderr)}
}

func (p *progressLine) update(text string) {
	if p.isTerminal {
		_, _ = fmt.Fprint(p.output, "\r\x1b[K", text)
	} else if time.Since(p.lastPrint) >= logProgressInterval {
		p.lastPrint = time.Now()
		_, _ = fmt.Fprintln(p.output, text)
	}
}

func (p *progressLine) clear() {
	if p.isTerminal {
		p.update("")
	}
}

func formatBar(fraction float64) string {
	fraction = min(max(fraction, 0), 1)
	filled := int(fraction * progressBarWidth)
	return fmt.Sprintf("[%s%s] %3d%%", strings.Repeat("#", filled), strings.Repeat("-", progressBarWidth-filled), int(fraction*100))
}

func formatSeconds(seconds float64) string {
	duration := time.Duration(min(seconds, 1e9) * float64(time.Second))
	switch {
	case duration >= 10*time.Second:
		return duration.Round(time.Second).String()
	case duration >= time.Second:
		return duration.Round(100 * time.Millisecond).String()
	default:
		return fmt.Sprintf("%dms", duration.Milliseconds())
	}
}
