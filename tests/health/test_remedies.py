"""A remedy names only commands that work in its situation."""

from gridquorum.health import problems


def test_init_is_advised_only_where_it_has_not_run():
    remedies = [
        remedy for _, remedy in problems._DESCRIPTIONS.values() if "validator init validator.toml" in remedy
    ]
    assert remedies and all("if `init` was skipped" in remedy for remedy in remedies)
