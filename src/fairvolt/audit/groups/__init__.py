"""Who was running, and who could hear whom."""
