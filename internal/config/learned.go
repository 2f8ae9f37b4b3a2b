package config

// LearnedNetworkFileName is the file beside a relay's configuration that keeps what it has learned of the collectors.
const LearnedNetworkFileName = "learned-network"
