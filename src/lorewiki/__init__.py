"""Lorewiki, the reference website. It uses only the public interface of the guard."""
