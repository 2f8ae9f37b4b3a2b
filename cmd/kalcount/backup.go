package main

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/textfile"
)

func newBackupCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:   "backup --config FILE --output FILE",
		Short: "Save a node's identity key, installed files and published results",
		Long: `Save a node's identity key, configuration, network file, approvals and published results as a tar.gz file
with mode 0600. The node may be running. A backup never holds a round key, an unreleased mask sum or a relay's
checkpoint. If a result is missing or corrupt, or the running node is catching up, the command writes the rest,
says so, and fails.`,
		Example: `  kalcount backup --config mykeeper/config.toml --output mykeeper.tar.gz
  kalcount backup --config mykeeper/config.toml --output mykeeper.tar.gz.age --recipient "$(cat key-holder.txt)"`,
		Args: cobra.NoArgs,
	}
	addRequiredFlag(command, &path, "output", "backup `FILE` to create")
	publicKeys := command.Flags().StringArray("recipient", nil, "encrypt to this age public `KEY`; with several, any one can decrypt")
	return runWithConfig(command, config.AllRoles, func(cfg *config.Config, _ []string) error {
		if path == "-" {
			return errors.New(`--output is "-", expected a file: the command does not write a backup to standard output`)
		}
		var recipients []age.Recipient
		advice := "keep it secret"
		for _, publicKey := range *publicKeys {
			parsed, err := backup.ParseRecipients(publicKey)
			if err != nil {
				return fmt.Errorf("--recipient %w", err)
			}
			recipients = append(recipients, parsed...)
			advice = "keep it from whoever has the age key"
		}
		if err := backup.Create(cfg, path, recipients...); err != nil {
			return err
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "Wrote %s. It holds the identity key: %s.\n", path, advice)
		return err
	})
}

func newRestoreCommand() *cobra.Command {
	var options admin.NodeOptions
	var identityPath string
	command := &cobra.Command{
		Use:   "restore --dir DIR BACKUP_FILE",
		Short: "Create a node's directory from a backup",
		Long: `Create a node's directory from a backup. A restored collector fetches newer rounds from the others by itself,
and signs the files that rounds use. Unless most of its nodes still run, it loses every approval, endorsement and
installed successor that is pending, since you may have withdrawn it after the backup: repeat those that
kalcount status reports as missing, if you still agree. It then follows no signed roster until you
approve one.`,
		Example: `  kalcount restore --dir mykeeper mykeeper.tar.gz
  kalcount restore --dir mykeeper --identity age-key.txt --address new.example.org:7300 mykeeper.tar.gz.age`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cfg, err := restoreNode(command, arguments[0], identityPath, options)
			if err != nil {
				return err
			}
			if _, err := installed.LoadSettings(cfg); err != nil {
				fmt.Fprintf(command.OutOrStdout(), "The node starts only after kalcount approve of a corrected file: %v\n", err)
			}
			if cfg.Role == config.Keeper {
				fmt.Fprintf(command.OutOrStdout(), "Its round keys belong in %s: if that is another volume, mount it first.\n", cfg.RoundKeyDirectory)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Restored. Stop any other copy of this node, then run:\n  kalcount %s --config %s\n", cfg.Role, cfg.Path)
			return err
		},
	}
	addRequiredFlag(command, &options.Directory, "dir", "`DIR` to create")
	flags := command.Flags()
	flags.StringVar(&identityPath, "identity", "", "`FILE` with the age key of an encrypted backup")
	flags.StringVar(&options.Address, "address", "", "new `HOST:PORT` at which other nodes reach a collector (default: that of the backup)")
	flags.StringArrayVar(&options.SiblingAddresses, "sibling", nil,
		"`HOST:PORT` of another node of a keeper that has grown since the backup (give each, in index order)")
	flags.BoolVar(&options.IsForced, "force", false, "accept --sibling addresses that differ from those that the other collectors report")
	addListenerFlags(command, &options.Listeners)
	for _, name := range []string{"http-listen", "metrics-listen"} {
		flag := flags.Lookup(name)
		flag.Usage = strings.Replace(flag.Usage, "(default: ", "(default: one that the backup sets and that any host has, or else ", 1)
	}
	return command
}

func restoreNode(command *cobra.Command, archivePath, identityPath string, options admin.NodeOptions) (*config.Config, error) {
	if options.Address == "" && options.Listeners != (admin.Listeners{}) {
		return nil, errors.New("--listen, --http-listen and --metrics-listen need --address")
	}
	var identities []age.Identity
	if identityPath != "" {
		text, err := textfile.Read(identityPath, admin.MaxInputBytes)
		if err != nil {
			return nil, err
		}
		if identities, err = age.ParseIdentities(bytes.NewReader(text)); err != nil {
			return nil, fmt.Errorf("%s is not an age key file: %w", identityPath, err)
		}
	}
	return admin.RestoreNode(command.Context(), command.OutOrStdout(), archivePath, options, identities...)
}
