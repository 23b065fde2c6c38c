package command

import (
	"os"
	"strings"
	"testing"
)

// TestMain removes the caller's variables, which would set flags or be reported in the commands' output.
func TestMain(m *testing.M) {
	for _, definition := range os.Environ() {
		if variable, _, _ := strings.Cut(definition, "="); strings.HasPrefix(variable, variablePrefix) {
			os.Unsetenv(variable)
		}
	}
	m.Run()
}
