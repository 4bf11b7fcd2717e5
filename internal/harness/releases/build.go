// Package releases builds the earlier releases from the repository's history, for tests of upgrades.
package releases

import (
	"archive/zip"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// The commits of the releases with the cluster versions 1 to 4.
const (
	First  = "16ef26f494b466b9999fad247319f3a5d01a9443"
	Second = "d7954b1520ff1cfe89a8b349a21833e293454a3d"
	Third  = "f9125fb3cea41d65e365275ab9db880a52f1711b"
	Fourth = "d8dd9733eea72558f954c2d54e542fc388d32aec"

	// Previous is the last one. Its nodes can run beside current ones, on the built-in store.
	Previous = Fourth
)

// Build writes the binary of a release into outputDirectory and returns its path.
// The working directory must be inside a clone that has commit.
func Build(ctx context.Context, commit, outputDirectory string) (string, error) {
	executable, err := filepath.Abs(filepath.Join(outputDirectory, "tablesplit-"+commit[:7]))
	if err != nil {
		return "", err
	}
	sourceDirectory, err := os.MkdirTemp("", "tablesplit-source-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(sourceDirectory)
	if err := extractSource(ctx, commit, sourceDirectory); err != nil {
		return "", fmt.Errorf("extract commit %s (in a shallow clone, run `git fetch --unshallow`): %w", commit, err)
	}
	// With -trimpath, the build cache serves every later build, although each has another source directory.
	_, err = runCommand(ctx, sourceDirectory, "go", "build", "-trimpath", "-buildvcs=false", "-race=false",
		"-o", executable, "./cmd/tablesplit")
	return executable, err
}

func extractSource(ctx context.Context, commit, sourceDirectory string) error {
	root, err := runCommand(ctx, "", "git", "rev-parse", "--show-toplevel")
	if err != nil {
		return err
	}
	path := filepath.Join(sourceDirectory, "source.zip")
	if _, err := runCommand(ctx, root, "git", "archive", "--output", path, commit); err != nil {
		return err
	}
	archive, err := zip.OpenReader(path)
	if err != nil {
		return err
	}
	defer archive.Close()
	return os.CopyFS(sourceDirectory, archive)
}

func runCommand(ctx context.Context, directory, program string, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return strings.TrimSpace(string(output)), nil
}
