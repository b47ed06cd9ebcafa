"""The files of a deployment: keys, cards, the genesis and TOML configs."""
