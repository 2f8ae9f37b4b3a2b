package main

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/roster"
)

func newKeygenCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:     "keygen --output FILE",
		Short:   "Create an identity key and print its public key",
		Long:    "Create an identity key with mode 0600 and print its public key. An existing file is never replaced.",
		Example: "  kalcount keygen --output identity.key",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key, err := installed.GenerateKey(path)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), key.Public())
			return err
		},
	}
	addRequiredFlag(command, &path, "output", "key `FILE` to create")
	return command
}

func newInitCommand() *cobra.Command {
	return newParentCommand("init", "Create a node's directory, key and configuration",
		newInitRelayCommand(), newInitCollectorCommand(config.Keeper), newInitCollectorCommand(config.Tally))
}

func newInitRelayCommand() *cobra.Command {
	var options admin.RelayOptions
	var roles string
	command := &cobra.Command{
		Use:   "relay --dir DIR --network FILE --operator NAME --roles ROLES",
		Short: "Set up a relay and print its roster line",
		Example: `  kalcount init relay --dir myrelay --unique-name --network network.toml --operator alice --roles guard
  kalcount init relay --dir relays/alice --unique-name --network network.toml --operator alice --roles "guard exit" --count 20`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if command.Flags().Changed("proxy") && options.Proxy == "" {
				return fmt.Errorf("--proxy %w", config.ErrEmptyProxy)
			}
			options.Roles, err = roster.ParseRoleSet(roles)
			if err != nil {
				return fmt.Errorf("--roles: %w", err)
			}
			lines, err := admin.CreateRelays(options)
			if err != nil {
				return err
			}
			firstDirectory := filepath.Clean(options.Directory)
			if options.Count > 1 {
				firstDirectory += "-1"
			}
			command.PrintErrf("Send the following to the network's maintainers, and start each relay like this:\n  kalcount relay --config %s\n",
				filepath.Join(firstDirectory, config.FileName))
			_, err = command.OutOrStdout().Write(lines)
			return err
		},
	}
	addRequiredFlag(command, &options.Directory, "dir", "`DIR` to create; it may be empty, or hold the node of an equal command")
	addRequiredFlag(command, &options.NetworkPath, "network", "network `FILE` from the maintainers; it is copied")
	addRequiredFlag(command, &options.Operator, "operator", "your `NAME`, the same for all your relays")
	addRequiredFlag(command, &roles, "roles", "`ROLES`: names such as guard, bridge or \"guard exit\", or \"\" for a middle relay")
	flags := command.Flags()
	flags.StringVar(&options.Name, "name", "", "the relay's `NAME` in the roster (default: the last element of DIR)")
	flags.BoolVar(&options.HasUniqueName, "unique-name", false, "append 8 digits of the public key to the name, so that no other relay has it")
	flags.IntVar(&options.Count, "count", 1, "create `N` relays in DIR-1 to DIR-N, named NAME-1 to NAME-N")
	flags.StringVar(&options.Proxy, "proxy", "", "connect only through this `URL`, socks5://HOST:PORT; a bridge needs it")
	flags.StringVar(&options.EventSocketGroup, "event-socket-group", "", "`GROUP` that may send events (default: the relay process's group)")
	return command
}

func newInitCollectorCommand(role config.Role) *cobra.Command {
	options := admin.CollectorOptions{Role: role}
	command := &cobra.Command{
		Use:     string(role) + " --dir DIR --address HOST:PORT...",
		Short:   fmt.Sprintf("Set up a %s and print its entry for the network file", role),
		Example: fmt.Sprintf("  kalcount init %s --dir my%[1]s --address %[1]s.example.org:7300", role),
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// StringSliceVar would also split at commas, but drops an empty value.
			options.Addresses = strings.Split(strings.Join(options.Addresses, ","), ",")
			entry, err := admin.CreateCollector(options)
			if err != nil {
				return err
			}
			command.PrintErrf("Send the following (saved as %s) to whoever assembles the network file.\n"+
				"Then run kalcount network install, and kalcount approve for the measurement and the roster.\n",
				filepath.Join(options.Directory, admin.EntryFileName))
			if len(options.Addresses) > 1 {
				command.PrintErrln("After that, kalcount node add creates the directory of each further address.")
			}
			_, err = command.OutOrStdout().Write(entry)
			return err
		},
	}
	addRequiredFlag(command, &options.Directory, "dir", "`DIR` to create; it may be empty, or hold the node of an equal command")
	flags := command.Flags()
	flags.StringArrayVar(&options.Addresses, "address", nil, "`HOST:PORT` at which other nodes reach this one; repeat it for the collector's further nodes")
	cobra.CheckErr(command.MarkFlagRequired("address"))
	flags.StringVar(&options.Name, "name", "", "`NAME` in the network file (default: the last element of DIR)")
	addListenerFlags(command, &options.Listeners)
	return command
}

func addListenerFlags(command *cobra.Command, listeners *admin.Listeners) {
	flags := command.Flags()
	flags.StringVar(&listeners.Listen, "listen", "", "`HOST:PORT` to listen on (default: the port of --address on every interface, or a loopback --address itself)")
	flags.StringVar(&listeners.HTTPListen, "http-listen", "", "`HOST:PORT` of the results site, /healthz and /metrics (default: port 7380 of 127.0.0.1, or of a loopback --address)")
	flags.StringVar(&listeners.MetricsListen, "metrics-listen", "", "`HOST:PORT` that serves only /healthz and /metrics (default: none)")
}
