//go:build mutation

package mutation

import "os"

var selected = Name(os.Getenv("TABLESPLIT_MUTATION"))

// Enabled reports whether the named mechanism is broken.
func Enabled(name Name) bool { return name == selected }

// IsTestBuild reports whether the binary was built with the tag "mutation".
const IsTestBuild = true
