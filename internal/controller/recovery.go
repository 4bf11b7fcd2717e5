package controller

import (
	"crypto/rand"
	"encoding/json"

	"github.com/tablesplit/tablesplit/internal/clusterversion"
)

// EncodeRestart returns the first command of a controller that may have lost its last ones (R13).
func EncodeRestart(isForced bool, _ *clusterversion.Gate) ([]byte, error) {
	return json.Marshal(Command{ID: rand.Text(), StartGeneration: isForced})
}
