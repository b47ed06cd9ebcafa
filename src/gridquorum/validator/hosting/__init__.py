"""The process around a Node: its config, event loop, connections and status socket."""
