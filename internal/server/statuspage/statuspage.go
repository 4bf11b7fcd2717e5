// Package statuspage holds the operator's status page: one HTML document with no
// outside assets and no cluster data. Its script reads the HTTP API with the operator's token.
package statuspage

import (
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
)

var (
	//go:embed page.html
	template string
	//go:embed page.css
	style string
	//go:embed common.js
	commonScript string
	//go:embed status.js
	statusScript string
	//go:embed search.js
	searchScript string
	//go:embed main.js
	mainScript string

	script   = commonScript + statusScript + searchScript + mainScript
	document = strings.NewReplacer("/* STYLE */", style, "/* SCRIPT */", script).Replace(template)
	// policy allows only the embedded script and style, and forbids every API that parses a string as HTML.
	policy = fmt.Sprintf("default-src 'none'; script-src '%s'; style-src '%s'; connect-src 'self'; img-src data:; base-uri 'none'; "+
		"form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'", hashSource(script), hashSource(style))
)

func hashSource(source string) string {
	digest := sha256.Sum256([]byte(source))
	return "sha256-" + base64.StdEncoding.EncodeToString(digest[:])
}

// Write sends the page with the given status code. A browser cannot add a bearer
// token to a navigation, so the page is also the body of the 401, and asks for the token.
func Write(writer http.ResponseWriter, status int) {
	header := writer.Header()
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Set("Content-Security-Policy", policy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-store")
	writer.WriteHeader(status)
	_, _ = fmt.Fprint(writer, document) // a client that has disconnected needs no answer
}
