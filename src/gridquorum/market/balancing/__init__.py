"""Follows the meters' power during an interval: drift, margins below limits, and corrections."""
