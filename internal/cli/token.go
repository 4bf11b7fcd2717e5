package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
)

func (a *application) newTokenCommand() *cobra.Command {
	var rightName string
	create := &cobra.Command{
		Use: "create NAME --right read|write|admin|node", Short: "Add a token and print its secret, once", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			right, err := rpc.ParseRight(rightName)
			if err != nil {
				return usageError{err}
			}
			var secret string
			if err := a.editTokens(command.Context(), func(tokens *config.Tokens) (err error) {
				secret, err = tokens.Create(args[0], right)
				return err
			}); err != nil {
				return err
			}
			return a.printResult(map[string]string{"name": args[0], "right": rightName, "token": secret}, secret)
		},
	}
	create.Flags().StringVar(&rightName, "right", "", "read, write, admin or node")
	_ = create.MarkFlagRequired("right")
	revoke := &cobra.Command{
		Use: "revoke NAME", Short: "Remove a token and close its connections", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			return a.printDone(a.editTokens(command.Context(), func(tokens *config.Tokens) error { return tokens.Revoke(args[0]) }), "Revoked %s.", args[0])
		},
	}
	list := &cobra.Command{
		Use: "list", Short: "List the tokens' names and rights", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			cluster, err := a.loadConfig()
			if err != nil {
				return err
			}
			tokens, err := cluster.LoadTokens()
			if err != nil {
				return err
			}
			var lines []string
			for _, token := range tokens.Tokens {
				lines = append(lines, fmt.Sprintf("%-6s %s", token.Right, token.Name))
			}
			return a.printResult(map[string][]config.Token{"tokens": tokens.Tokens}, strings.Join(lines, "\n"))
		},
	}
	return newParentCommand("token", "Edit the tokens file, which nodes reload within a second", create, revoke, list)
}

func (a *application) editTokens(ctx context.Context, edit func(*config.Tokens) error) error {
	cluster, err := a.loadConfig()
	if err == nil {
		err = cluster.EditTokens(ctx, edit)
	}
	if err == nil && cluster.Credentials.CAFile != "" {
		a.logf("Copy %s to every host.", cluster.ResolvePath(cluster.Credentials.TokensFile))
	}
	return err
}
