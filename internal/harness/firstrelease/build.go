// Package firstrelease builds the first release from the repository's history, for tests of upgrades and mixed versions.
package firstrelease

import (
	"archive/zip"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Commit is the first release, which has cluster version 1.
const Commit = "16ef26f494b466b9999fad247319f3a5d01a9443"

// Build writes the release's binary into outputDirectory and returns its path.
// The working directory must be inside a clone that has Commit.
func Build(ctx context.Context, outputDirectory string) (string, error) {
	executable, err := filepath.Abs(filepath.Join(outputDirectory, "tablesplit-"+Commit[:7]))
	if err != nil {
		return "", err
	}
	sourceDirectory, err := os.MkdirTemp("", "tablesplit-source-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(sourceDirectory)
	if err := extractSource(ctx, sourceDirectory); err != nil {
		return "", fmt.Errorf("extract commit %s (in a shallow clone, run `git fetch --unshallow`): %w", Commit, err)
	}
	// With -trimpath, the build cache serves every later build, although each has another source directory.
	_, err = runCommand(ctx, sourceDirectory, "go", "build", "-trimpath", "-buildvcs=false", "-race=false",
		"-o", executable, "./cmd/tablesplit")
	return executable, err
}

func extractSource(ctx context.Context, sourceDirectory string) error {
	root, err := runCommand(ctx, "", "git", "rev-parse", "--show-toplevel")
	if err != nil {
		return err
	}
	path := filepath.Join(sourceDirectory, "source.zip")
	if _, err := runCommand(ctx, root, "git", "archive", "--output", path, Commit); err != nil {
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
