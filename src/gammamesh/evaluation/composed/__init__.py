"""Campaigns that check the engine's promises on composed scenarios."""
