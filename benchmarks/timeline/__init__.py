"""Shows where a re-solve's time goes, by phase and by process (journal/where-the-time-goes.md)."""
