"""Finds the devices that are on another phase or feeder than on record. docs/survey.md"""
